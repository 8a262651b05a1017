// Sign-in, the refresh loop, and the tables.

import * as api from "./api.js";
import { listChangingMetrics, renderConvergence } from "./convergence.js";
import {
  compareNames,
  createElement,
  formatBytes,
  formatNumber,
  formatPercent,
  formatSeconds,
  renderFigures,
  renderTable,
  updateChildren,
} from "./rendering.js";
import { renderLegend, renderTimeline } from "./timeline.js";

const REFRESH_INTERVAL_MILLIS = 1500;
const STATE_CLASSES = {
  COMPLETE: "good",
  UP: "good",
  FAILED: "bad",
  DOWN: "bad",
  CANCELLED: "warning",
  DRAINING: "warning",
};

const getElement = (selector) => document.querySelector(selector);
const getJobPath = (job) => `/v1/jobs/${encodeURIComponent(job.id)}`;
const formatTime = (instant) => instant && new Date(instant).toLocaleString("sv");
const createStateLabel = ({ state }) =>
  createElement("span", { className: STATE_CLASSES[state] ?? "" }, state);

let refreshTimer;
let latestRefreshId = 0;

function renderCluster(cluster) {
  const upCount = cluster.workers.filter((worker) => worker.state === "UP").length;
  const { answeringFailureDomains: answering, requiredFailureDomains: required } = cluster;
  const { underReplicatedBlockCount: underReplicated, unavailableBlockCount: unavailable } = cluster;
  getElement("#leader").textContent = `Leader: ${cluster.leader}`;
  renderFigures(getElement("#health"), [
    ["Workers up", `${upCount} of ${cluster.workers.length}`, upCount < cluster.workers.length ? "warning" : "good"],
    ["Failure domains", `${answering} (${required} needed)`, answering < required ? "bad" : "good"],
    ["Blocks", formatNumber(cluster.blockCount)],
    ["Under-replicated", formatNumber(underReplicated), underReplicated ? "warning" : "good"],
    ["With no live copy", formatNumber(unavailable), unavailable ? "bad" : "good"],
    ["Stored", formatBytes(cluster.workers.reduce((sum, worker) => sum + worker.blockBytes, 0))],
  ]);
  const columns = {
    Worker: (worker) => worker.id,
    State: createStateLabel,
    Address: (worker) => `${worker.host}:${worker.port}`,
    "Failure domain": (worker) => worker.failureDomain,
    Threads: (worker) => worker.threadCount,
    Memory: (worker) => formatBytes(worker.memoryBytes),
    Blocks: (worker) => formatNumber(worker.blockCount),
    Stored: (worker) => formatBytes(worker.blockBytes),
    "Free disk": (worker) => formatBytes(worker.freeDiskBytes),
  };
  const problemsFirst = cluster.workers.toSorted(
    (a, b) => (a.state === "UP") - (b.state === "UP") || compareNames(a.id, b.id),
  );
  renderTable(getElement("#workers"), columns, problemsFirst, "No worker has registered.");
}

function describeProgress(job) {
  const activeStages = job.endTime ? [] : job.stages.filter((stage) => !stage.complete);
  return activeStages.map((stage) => `${stage.name} ${formatPercent(stage.fraction)}`).join(", ");
}

function renderJobs(jobs, selectedJob) {
  const createLink = (job) => {
    const href = `#${new URLSearchParams({ job: job.id })}`;
    return createElement("a", { href, className: job === selectedJob ? "selected" : "" }, job.id);
  };
  const columns = {
    Job: createLink,
    Algorithm: (job) => job.algorithm ?? "import",
    State: createStateLabel,
    Input: (job) => createElement("span", { title: job.input ?? "" }, job.input ?? job.dataset),
    Sync: (job) => job.sync,
    Submitted: (job) => formatTime(job.submitTime),
    Time: (job) => formatSeconds(job.seconds.total),
    Rounds: (job) => job.rounds,
    Progress: describeProgress,
  };
  renderTable(getElement("#jobs"), columns, jobs.toReversed(), "No job has been submitted.");
}

function renderJob(job, timeline) {
  getElement("#job-title").textContent = `${job.id}: ${job.algorithm ?? "import"}`;
  const problem = [job.waitReason, job.error?.message, job.error?.stackTrace].filter(Boolean);
  getElement("#job-problem").hidden = !problem.length;
  updateChildren(getElement("#job-problem"), [new Text(problem.join("\n"))]);
  const formatMetric = (name) => (name in job ? formatNumber(job[name]) : undefined);
  renderFigures(getElement("#job-figures"), [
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
  renderTimeline(getElement("#timeline"), getElement("#timeline-detail"), timeline);
  const metricSelect = getElement("#metric");
  updateChildren(metricSelect, listChangingMetrics(timeline.samples).map((name) => new Option(name, name)));
  metricSelect.hidden = !metricSelect.length;
  metricSelect.onchange = () =>
    renderConvergence(getElement("#convergence"), timeline.samples, metricSelect.value);
  metricSelect.onchange();
  getElement("#download-trace").onclick = () =>
    downloadTrace(job).catch((error) => showNotice(`Cannot download the trace: ${error.message}`));
}

async function downloadTrace(job) {
  const response = await api.fetchResponse(`${getJobPath(job)}/trace`);
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download: `${job.id}.trace.json` }).click();
  URL.revokeObjectURL(href);
}

function showNotice(text) {
  Object.assign(getElement("#notice"), { textContent: text, hidden: !text });
}

function setSignedIn(signedIn) {
  getElement("#sign-in").hidden = signedIn;
  for (const selector of ["main", "#sign-out", "#leader"]) {
    getElement(selector).hidden = !signedIn;
  }
}

async function fetchPageData() {
  await api.requireLeader();
  const [cluster, jobs] = await Promise.all(["/v1/cluster", "/v1/jobs"].map(api.fetchJson));
  const job = jobs.find(({ id }) => id === api.getFragment().get("job")) ?? jobs.at(-1);
  return { cluster, jobs, job, timeline: job && (await api.fetchJson(`${getJobPath(job)}/timeline`)) };
}

function renderPage({ cluster, jobs, job, timeline }) {
  showNotice("");
  setSignedIn(true);
  renderCluster(cluster);
  renderJobs(jobs, job);
  getElement("#job").hidden = !job;
  if (job) {
    renderJob(job, timeline);
  }
}

async function refreshPage() {
  const refreshId = ++latestRefreshId;
  clearTimeout(refreshTimer);
  api.takeTokenFromUrl();
  if (!api.getToken()) {
    setSignedIn(false);
    return;
  }
  try {
    const data = await fetchPageData();
    if (refreshId === latestRefreshId) {
      renderPage(data);
    }
  } catch (error) {
    if (error instanceof api.SignInRequiredError) {
      showNotice(error.message);
      signOut();
    } else {
      showNotice(`Cannot refresh: ${error.message}. Retrying.`);
    }
  }
  if (refreshId === latestRefreshId) {
    // A hidden tab gets no animation frame, and so puts no load on the leader.
    refreshTimer = setTimeout(() => requestAnimationFrame(refreshPage), REFRESH_INTERVAL_MILLIS);
  }
}

function signOut() {
  api.clearToken();
  refreshPage();
}

getElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  api.setToken(getElement("#token").value);
  event.target.reset();
  refreshPage();
});
getElement("#sign-out").addEventListener("click", signOut);
addEventListener("hashchange", refreshPage);
renderLegend(getElement("#legend"));
refreshPage();
