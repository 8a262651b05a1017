// The curve of one of a job's metrics over its rounds.

import { formatNumber, updateChildren } from "./rendering.js";

const HEIGHT = 210;
const MARGIN = { left: 130, right: 30, top: 12, bottom: 26 };
const TICK_COUNT = 4;
const PREFERRED_METRICS = ["errorBound", "errorEstimate"];

function getPoints(samples, metric) {
  const valueByRound = new Map(
    samples
      .filter((sample) => Object.hasOwn(sample.metrics, metric))
      .map((sample) => [sample.rounds, sample.metrics[metric]]),
  );
  return [...valueByRound].sort(([first], [second]) => first - second);
}

/** Returns the metrics that change between rounds, the most informative first. */
export function listChangingMetrics(samples) {
  const names = new Set(samples.flatMap((sample) => Object.keys(sample.metrics)));
  return [...names]
    .filter((name) => new Set(getPoints(samples, name).map(([, value]) => value)).size > 1)
    .sort((first, second) => PREFERRED_METRICS.indexOf(second) - PREFERRED_METRICS.indexOf(first));
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

/** Returns a logarithmic axis for positive values that span decades, otherwise a linear one. */
function createValueAxis(values) {
  const [min, max] = [Math.min(...values), Math.max(...values)];
  if (min > 0 && max / min > 50) {
    const high = Math.ceil(Math.log10(max));
    const step = Math.ceil((high - Math.log10(min)) / (2 * TICK_COUNT));
    const tickCount = Math.ceil((high - Math.log10(min)) / step);
    return {
      tickCount,
      getFraction: (value) => 1 - (high - Math.log10(value)) / (tickCount * step),
      getLabel: (tick) => `1e${high - (tickCount - tick) * step}`,
    };
  }
  const round = values.every(Number.isInteger) && max - min > 100 ? Math.round : Number;
  return {
    tickCount: TICK_COUNT,
    getFraction: (value) => (value - min) / (max - min),
    getLabel: (tick) => formatNumber(round(min + ((max - min) * tick) / TICK_COUNT)),
  };
}

export function renderConvergence(svg, samples, metric) {
  const points = getPoints(samples, metric);
  svg.setAttribute("height", points.length ? HEIGHT : 24);
  if (!points.length) {
    updateChildren(svg, [createShape("text", { y: 16 }, "The job has too few samples for a curve.")]);
    return;
  }
  const axis = createValueAxis(points.map(([, value]) => value));
  const lastRound = Math.max(1, points.at(-1)[0]);
  const width = svg.clientWidth - MARGIN.left - MARGIN.right;
  const getX = (round) => MARGIN.left + (round / lastRound) * width;
  const getY = (fraction) => MARGIN.top + (1 - fraction) * (HEIGHT - MARGIN.top - MARGIN.bottom);
  const shapes = [];
  for (let tick = 0; tick <= axis.tickCount; tick++) {
    const y = getY(tick / axis.tickCount);
    shapes.push(
      createShape("line", { x1: getX(0), x2: getX(lastRound), y1: y, y2: y }),
      createShape("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, axis.getLabel(tick)),
    );
  }
  for (let round = 0; round <= lastRound; round += Math.ceil(lastRound / 8)) {
    const position = { x: getX(round), y: HEIGHT - 6, "text-anchor": "middle" };
    shapes.push(createShape("text", position, round || "round 0"));
  }
  const positions = points.map(([round, value]) => [getX(round), getY(axis.getFraction(value))]);
  shapes.push(createShape("polyline", { points: positions.join(" ") }));
  points.forEach(([round, value], index) => {
    const [cx, cy] = positions[index];
    const title = createShape("title", {}, `round ${round}: ${value}`);
    shapes.push(createShape("circle", { cx, cy, r: 2.5 }, title));
  });
  updateChildren(svg, shapes);
}
