// The panel of the selected job.

import { listChangingMetrics, renderConvergence } from "./convergence.js";
import {
  createStateLabel,
  formatBytes,
  formatNumber,
  formatPercent,
  formatSeconds,
  formatTime,
  getElement,
  renderFigures,
  renderTable,
  updateChildren,
  updateText,
} from "./rendering.js";
import { renderTimeline } from "./timeline.js";

let chosenMetric;

function renderStragglers(stragglers) {
  const formatNonZero = (seconds) => (seconds ? formatSeconds(seconds) : "");
  const columns = {
    Worker: (row) => row.worker,
    "Cost to the job": (row) => formatSeconds(row.costSeconds),
    Slow: (row) => (row.slowSeconds ? `${row.slowdown}x for ${formatSeconds(row.slowSeconds)}` : ""),
    Paused: (row) => formatNonZero(row.pausedSeconds),
    Excluded: (row) => formatNonZero(row.excludedSeconds),
    Lost: (row) => formatNonZero(row.lostSeconds),
  };
  renderTable(getElement("#stragglers"), columns, stragglers, "No worker was slow, paused, excluded or lost.");
}

export function renderJob(job, timeline) {
  updateText(getElement("#job-title"), `${job.id}: ${job.algorithm ?? "import"}`);
  const problem = [job.waitReason && `Waiting: ${job.waitReason}`, job.error?.message, job.error?.stackTrace].filter(Boolean);
  getElement("#job-problem").hidden = !problem.length;
  updateText(getElement("#job-problem"), problem.join("\n"));
  const formatMetric = (name) => (name in job ? formatNumber(job[name]) : undefined);
  renderFigures(getElement("#job-figures"), [
    ["State", createStateLabel(job)],
    ["Total", formatSeconds(job.seconds.total)],
    ["Import", formatSeconds(job.seconds.import)],
    ["Iterate", formatSeconds(job.seconds.iterate)],
    ["Rounds (global)", `${job.rounds} (${job.globalRounds})`],
    ["Error bound", formatMetric("errorBound")],
    ["Inertia", formatMetric("inertia")],
    ["Waiting", formatPercent(job.waitFraction)],
    ["Discarded", formatPercent(job.discardedFraction)],
    ["Reassigned partitions", formatNumber(job.reassignedPartitions)],
    ["Network", formatBytes(job.networkBytes.import + job.networkBytes.iterate)],
    ["Estimated finish", formatTime(job.estimatedFinishTime)],
  ]);
  renderFigures(getElement("#job-parameters"), [
    ...Object.entries(job.parameters),
    ["sync", job.sync],
    ["input", job.input],
    ["dataset", job.dataset],
    ["idempotency key", job.idempotencyKey],
  ]);
  renderStragglers(job.stragglers);
  const stragglerIds = job.stragglers.map(({ worker }) => worker);
  renderTimeline(getElement("#timeline"), getElement("#timeline-detail"), timeline, stragglerIds);
  const metricSelect = getElement("#metric");
  const options = listChangingMetrics(timeline.samples).map((name) => new Option(name, name));
  options.forEach((option) => (option.dataset.key = option.value));
  updateChildren(metricSelect, options);
  metricSelect.hidden = !metricSelect.length;
  metricSelect.selectedIndex = Math.max(0, options.findIndex(({ value }) => value === chosenMetric));
  const renderCurve = () => renderConvergence(getElement("#convergence"), timeline.samples, metricSelect.value);
  metricSelect.onchange = () => {
    chosenMetric = metricSelect.value;
    renderCurve();
  };
  renderCurve();
}
