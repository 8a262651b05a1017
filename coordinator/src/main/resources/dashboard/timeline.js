// The per-worker timeline. In a large cluster, stragglers keep rows of their own and the other
// workers are averaged in bands.

import { compareNames, createElement, formatSeconds, updateText } from "./rendering.js";

const MAX_ROW_COUNT = 40;
const MAX_STRAGGLER_ROW_COUNT = 24;
const ROW_HEIGHT = 15;
const LABEL_WIDTH = 130;
const RIGHT_MARGIN = 30;
const AXIS_HEIGHT = 20;
const MAX_TICK_COUNT = 8;
const MIN_TICK_WIDTH = 60;
/** The resolution of a label. */
const MIN_TICK_SECONDS = 0.01;

const COLORS = {
  computing: "#8db2d9",
  waiting: "#f4f6f9",
  slow: "#f5a623",
  paused: "#d62f2f",
  excluded: "#8e5bb5",
  lost: "#30343b",
  unreported: "#b4b9c2",
  gaveUp: "#5b2a00",
  tookOver: "#0b6b3a",
};

export function renderLegend(list) {
  const labels = {
    computing: "computing",
    waiting: "waiting",
    slow: "slow",
    paused: "paused",
    excluded: "excluded",
    lost: "lost",
    unreported: "no data: the leader changed",
    gaveUp: "gave up a partition",
    tookOver: "took over a partition",
  };
  for (const [name, label] of Object.entries(labels)) {
    const swatch = createElement("span", {});
    swatch.style.background = COLORS[name];
    list.append(createElement("li", {}, swatch, label));
  }
}

/** Returns a row for each worker, with a straggler color or undefined for each interval. */
function createWorkerRows({ workers, reassignments, seconds }) {
  const intervalCount = workers[0].busyPercent.length;
  const movesFrom = Map.groupBy(reassignments, (move) => move.from);
  const movesTo = Map.groupBy(reassignments, (move) => move.to);
  return workers.map((worker) => {
    const gaveUp = movesFrom.get(worker.id) ?? [];
    const tookOver = movesTo.get(worker.id) ?? [];
    const highlights = worker.busyPercent.map((_, index) => {
      const middleSeconds = ((index + 0.5) * seconds) / intervalCount;
      const coversInterval = (episode) => episode.startSeconds <= middleSeconds && middleSeconds <= episode.endSeconds;
      return COLORS[worker.episodes.findLast(coversInterval)?.kind];
    });
    return { ...worker, label: worker.id, description: worker.id, gaveUp, tookOver, highlights };
  });
}

function mergeRows(rows) {
  const getMean = (getValue) => rows.reduce((sum, row) => sum + getValue(row), 0) / rows.length;
  return {
    label: rows.length > 1 ? `${rows[0].id} +${rows.length - 1}` : rows[0].id,
    description: `Mean of ${rows.length} workers, ${rows[0].id} to ${rows.at(-1).id}`,
    isBand: true,
    busyPercent: rows[0].busyPercent.map((_, index) => getMean((row) => row.busyPercent[index])),
    highlights: rows[0].highlights.map((_, index) =>
      rows.map((row) => row.highlights[index]).find(Boolean),
    ),
    gaveUp: rows.flatMap((row) => row.gaveUp),
    tookOver: rows.flatMap((row) => row.tookOver),
    computeSeconds: getMean((row) => row.computeSeconds),
    waitSeconds: getMean((row) => row.waitSeconds),
    discardedSeconds: getMean((row) => row.discardedSeconds),
  };
}

function limitRows(rows, stragglers) {
  if (rows.length <= MAX_ROW_COUNT) {
    return rows;
  }
  const shown = stragglers.slice(0, MAX_STRAGGLER_ROW_COUNT);
  const others = rows.filter((row) => !shown.includes(row));
  const bandSize = Math.ceil(others.length / (MAX_ROW_COUNT - MAX_STRAGGLER_ROW_COUNT));
  for (let start = 0; start < others.length; start += bandSize) {
    shown.push(mergeRows(others.slice(start, start + bandSize)));
  }
  return shown;
}

function drawRow(context, row, top, getX, seconds) {
  const height = ROW_HEIGHT - 2;
  // In a band, thin marks keep one worker's event from looking like the whole band's.
  const markHeight = row.isBand ? 4 : height;
  context.fillStyle = row.isBand ? "#5c6878" : "#1c2430";
  context.fillText(row.label, LABEL_WIDTH - 8, top + height - 2, LABEL_WIDTH - 8);
  row.busyPercent.forEach((busy, index, { length }) => {
    const [left, right] = [getX(index / length), getX((index + 1) / length)];
    context.fillStyle = `color-mix(in srgb, ${COLORS.computing} ${busy}%, ${COLORS.waiting})`;
    context.fillRect(left, top, right - left, height);
    if (row.highlights[index]) {
      context.fillStyle = row.highlights[index];
      context.fillRect(left, top + height - markHeight, right - left, markHeight);
    }
  });
  for (const kind of ["tookOver", "gaveUp"]) {
    context.fillStyle = COLORS[kind];
    row[kind].forEach((move) => context.fillRect(getX(move.seconds / seconds) - 1, top, 3, markHeight));
  }
}

function drawRows(canvas, rows, seconds) {
  const height = rows.length * ROW_HEIGHT + AXIS_HEIGHT;
  canvas.style.height = `${height}px`;
  const width = canvas.clientWidth;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  context.textAlign = "right";
  const getX = (fraction) => Math.round(LABEL_WIDTH + fraction * (width - LABEL_WIDTH - RIGHT_MARGIN));
  rows.forEach((row, index) => drawRow(context, row, index * ROW_HEIGHT, getX, seconds));
  context.fillStyle = "#5c6878";
  context.textAlign = "center";
  const fittingCount = Math.min(MAX_TICK_COUNT, (getX(1) - getX(0)) / MIN_TICK_WIDTH, seconds / MIN_TICK_SECONDS);
  const tickCount = Math.max(1, Math.floor(fittingCount));
  for (let tick = 0; tick <= tickCount; tick++) {
    context.fillText(formatSeconds((seconds * tick) / tickCount), getX(tick / tickCount), height - 5);
  }
}

function describeRow(row) {
  return (
    `${row.description}: iteration computed ${formatSeconds(row.computeSeconds)},` +
    ` waited ${formatSeconds(row.waitSeconds)}, discarded ${formatSeconds(row.discardedSeconds)};` +
    ` gave up ${row.gaveUp.length} and took over ${row.tookOver.length} partitions.`
  );
}

function describeStragglers(workerCount, stragglers) {
  const names = stragglers.slice(0, 8).map((row) => row.id).join(", ");
  const summary = stragglers.length ? `${stragglers.length} straggled, worst first: ${names}` : "none straggled";
  return `Of ${workerCount} workers, ${summary}.`;
}

/** Draws `timeline`. `caption` names the stragglers, or describes the row under the pointer. */
export function renderTimeline(canvas, caption, timeline, stragglerIds) {
  canvas.hidden = !timeline.workers.length;
  if (canvas.hidden) {
    updateText(caption, "The job has no timeline.");
    return;
  }
  const workerRows = createWorkerRows(timeline).sort((a, b) => compareNames(a.id, b.id));
  const stragglers = stragglerIds.flatMap((id) => workerRows.filter((row) => row.id === id));
  const rows = limitRows(workerRows, stragglers);
  drawRows(canvas, rows, timeline.seconds);
  const summary = describeStragglers(workerRows.length, stragglers);
  canvas.ariaLabel = summary;
  canvas.onpointermove = (event) => {
    const row = rows[Math.floor(event.offsetY / ROW_HEIGHT)];
    caption.textContent = row ? describeRow(row) : summary;
  };
  canvas.onpointerleave = () => (caption.textContent = summary);
  if (!canvas.matches(":hover")) {
    updateText(caption, summary);
  }
}
