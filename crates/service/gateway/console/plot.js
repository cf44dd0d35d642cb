// Draws time series as SVG.

import { createElement, formatCompact, updateChildren } from "./view.js";

export const MAX_WINDOW_S = 300;
const MIN_WINDOW_S = 60;
const HEIGHT = 180;
const MARGIN = { left: 46, right: 16, top: 10, bottom: 22 };
const INTERVAL_COUNT = 4;

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

/** Returns the smallest round step whose intervals cover `maxValue`. */
function chooseStep(maxValue) {
  const minStep = Math.max(maxValue, 1) / INTERVAL_COUNT;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  return [1, 1.5, 2, 2.5, 5, 10].map((factor) => factor * magnitude).find((step) => step >= minStep);
}

/** Plots the fields of `points` that `series` maps to labels. A missing value interrupts its line. */
export function drawPlot(container, points, series) {
  const keys = Object.keys(series);
  const lastPoint = points.at(-1);
  const windowS = Math.min(
    MAX_WINDOW_S,
    MIN_WINDOW_S * (1 + Math.floor((lastPoint.timeS - points[0].timeS) / MIN_WINDOW_S)),
  );
  const step = chooseStep(Math.max(...points.flatMap((point) => keys.map((key) => point[key] ?? 0))));
  const [right, bottom] = [container.clientWidth - MARGIN.right, HEIGHT - MARGIN.bottom];
  const computeX = (ageS) => right - (ageS / windowS) * (right - MARGIN.left);
  const computeY = (value) => bottom - (value / (step * INTERVAL_COUNT)) * (bottom - MARGIN.top);

  const image = createShape("svg", { height: HEIGHT, role: "img", "aria-label": Object.values(series).join(", ") });
  for (let index = 0; index <= INTERVAL_COUNT; index++) {
    const [y, ageS] = [computeY(index * step), (index * windowS) / INTERVAL_COUNT];
    image.append(
      createShape("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }),
      createShape("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, formatCompact(index * step)),
      createShape("text", { x: computeX(ageS), y: HEIGHT - 4, "text-anchor": "middle" }, ageS ? `−${ageS} s` : "now"),
    );
  }
  const legend = createElement("div", { className: "legend" });
  for (const [seriesIndex, key] of keys.entries()) {
    const segments = points.map((point, index) => {
      if (point[key] === undefined) return "";
      const position = `${computeX(lastPoint.timeS - point.timeS)},${computeY(point[key])}`;
      return points[index - 1]?.[key] === undefined ? `M${position}h0` : `L${position}`;
    });
    const className = `series-${seriesIndex}`;
    image.append(createShape("path", { class: className, d: segments.join("") }));
    legend.append(createElement("span", { className }, `${series[key]}: ${formatCompact(lastPoint[key])}`));
  }
  updateChildren(container, [legend, image]);
}
