// Sign-in, the refresh loop, and the tables.

import * as api from "./api.js";
import { renderJob } from "./job.js";
import {
  compareNames,
  createElement,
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
import { renderLegend } from "./timeline.js";

const REFRESH_INTERVAL_MILLIS = 1500;
const LATE_REFRESH_MILLIS = 5000;
const EMPTY_TIMELINE = { workers: [], samples: [] };

const getJobPath = (job) => `/v1/jobs/${encodeURIComponent(job.id)}`;

let coordinators = [];
let refreshTimer;
let latestRefreshId = 0;

function renderCluster(cluster) {
  const upCount = cluster.workers.filter((worker) => worker.state === "UP").length;
  const { answeringFailureDomains: answering, requiredFailureDomains: required } = cluster;
  const { underReplicatedBlockCount: underReplicated, unavailableBlockCount: unavailable } = cluster;
  updateText(getElement("#leader"), `Leader: ${cluster.leader}`);
  renderFigures(getElement("#health"), [
    ["Workers up", `${upCount} of ${cluster.workers.length}`, upCount < cluster.workers.length ? "warning" : "good"],
    ["Failure domains that answer", `${answering} (${required} needed)`, answering < required ? "bad" : "good"],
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
    Excluded: ({ exclusionReason = "" }) => createElement("span", { title: exclusionReason }, exclusionReason),
    "Free disk": (worker) =>
      worker.state === "DOWN" ? "unknown" : formatBytes(worker.freeDiskBytes),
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

/** Runs beside the refresh, because a paused coordinator delays the answer. */
async function refreshCoordinators() {
  coordinators = await api.fetchJson("/v1/coordinators");
  const columns = {
    Coordinator: ({ id }) => id,
    State: createStateLabel,
    Role: ({ leader }) => (leader ? "leader" : ""),
    Address: ({ url }) => url,
  };
  renderTable(getElement("#coordinators"), columns, coordinators, "");
}

async function downloadTrace(job) {
  const response = await api.fetchResponse(`${getJobPath(job)}/trace`);
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download: `${job.id}.trace.json` }).click();
  URL.revokeObjectURL(href);
}

function showNotice(text, ...links) {
  updateChildren(getElement("#notice"), [new Text(text), ...links]);
  getElement("#notice").hidden = !text;
}

function showUnreachableNotice() {
  const links = coordinators
    .filter(({ url }) => url !== location.origin)
    .map(({ id, url }) => createElement("button", { onclick: () => api.openCoordinator(url) }, `Open ${id}`));
  showNotice(
    `The coordinator at ${location.host} does not answer, so this page is out of date.` +
      ' Open another coordinator, or run "stagger cluster dashboard" for a new link. ',
    ...links,
  );
}

async function showFailureNotice(error) {
  // The notice then names the failure of the refresh.
  await refreshCoordinators().catch(() => {});
  if (!coordinators.length || coordinators.some(({ leader }) => leader)) {
    showNotice(`Cannot refresh: ${error.message}. Retrying.`);
    return;
  }
  const upCount = coordinators.filter(({ state }) => state === "UP").length;
  setSignedIn(true);
  updateText(getElement("#leader"), "No leader");
  showNotice(
    `The cluster has no leader, and ${upCount} of ${coordinators.length} coordinators are up.` +
      " Jobs and workers are out of date until one is elected.",
  );
}

function setSignedIn(signedIn) {
  getElement("#sign-in").hidden = signedIn;
  for (const selector of ["main", "#sign-out", "#leader"]) {
    getElement(selector).hidden = !signedIn;
  }
}

async function fetchPageData() {
  // The other requests report a failure.
  refreshCoordinators().catch(() => {});
  const [cluster, jobs] = await Promise.all(["/v1/cluster", "/v1/jobs"].map(api.fetchJson));
  const selectedId = api.getFragment().get("job") ?? jobs.at(-1)?.id;
  const job = jobs.find(({ id }) => id === selectedId);
  return { cluster, jobs, selectedId, job, timeline: job && (await fetchTimeline(job)) };
}

async function fetchTimeline(job) {
  try {
    return await api.fetchJson(`${getJobPath(job)}/timeline`);
  } catch (error) {
    if (error.cause === "NOT_FOUND") {
      return EMPTY_TIMELINE;
    }
    throw error;
  }
}

function renderPage({ cluster, jobs, selectedId, job, timeline }) {
  showNotice(selectedId && !job ? `The cluster has no job ${selectedId}. It may have been deleted.` : "");
  setSignedIn(true);
  renderCluster(cluster);
  renderJobs(jobs, job);
  getElement("#job").hidden = !job;
  if (job) {
    renderJob(job, timeline);
    getElement("#download-trace").onclick = () =>
      downloadTrace(job).catch((error) => showNotice(`Cannot download the trace: ${error.message}`));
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
  const lateTimer = setTimeout(() => refreshId === latestRefreshId && showUnreachableNotice(), LATE_REFRESH_MILLIS);
  try {
    const data = await fetchPageData().finally(() => clearTimeout(lateTimer));
    if (refreshId === latestRefreshId) {
      renderPage(data);
    }
  } catch (error) {
    if (error instanceof api.SignInRequiredError) {
      showNotice(error.message);
      signOut();
    } else if (error instanceof api.UnreachableError) {
      showUnreachableNotice();
    } else {
      await showFailureNotice(error);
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
