// A line chart over time, in SVG.

import { clock } from './format.js';

const margin = { left: 52, right: 8, top: 8, bottom: 20 };
const gridLines = 4;

function svg(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// roundTop is the top of an axis whose grid lines fall on round numbers.
function roundTop(highest) {
  const step = (highest || gridLines) / gridLines;
  const power = 10 ** Math.floor(Math.log10(step));
  return [1, 1.5, 2, 2.5, 5, 10].find((n) => n * power >= step) * power * gridLines;
}

// runs splits a series where a value or a step is missing, so that no line is drawn across a gap.
function runs(points, field, step) {
  const all = [];
  for (const point of points.filter((p) => p[field] !== undefined)) {
    if (all.length && point.time - all.at(-1).at(-1).time <= step) all.at(-1).push(point);
    else all.push([point]);
  }
  return all;
}

export function chart(container, { points, stepSeconds }, seconds, fields, format) {
  const { clientWidth: width, clientHeight: height } = container;
  const end = points.at(-1)?.time ?? Date.now() / 1000;
  const top = roundTop(Math.max(0, ...points.flatMap((p) => fields.map((field) => p[field] ?? 0))));
  const x = (time) => width - margin.right - ((end - time) / seconds) * (width - margin.left - margin.right);
  const y = (value) => margin.top + (1 - value / top) * (height - margin.top - margin.bottom);

  const axes = Array.from({ length: gridLines + 1 }, (_, i) => {
    const [value, time] = [(top * i) / gridLines, end - (seconds * i) / gridLines];
    return [
      svg('line', { class: 'grid', x1: margin.left, x2: x(end), y1: y(value), y2: y(value) }),
      svg('text', { x: margin.left - 8, y: y(value) + 4, 'text-anchor': 'end' }, format(value)),
      svg('text', { x: x(time), y: height - 3, 'text-anchor': i ? 'middle' : 'end' }, i % 2 && width < 420 ? '' : clock(time)),
    ];
  });
  const lines = fields.flatMap((field, i) => runs(points, field, stepSeconds).map((run) => {
    const path = `M${run.map((p) => `${x(p.time)},${y(p[field])}`).join('L')}h0`;
    return svg('g', { class: `series-${i}` },
      svg('path', { class: 'area', d: `${path}V${y(0)}H${x(run[0].time)}Z` }),
      svg('path', { class: 'trace', d: path }));
  }));
  const stepWidth = x(end) - x(end - stepSeconds);
  const probes = points.map((p) => svg('rect', { class: 'probe', x: x(p.time) - stepWidth / 2, y: y(top), width: stepWidth, height: y(0) - y(top) },
    svg('title', {}, `${clock(p.time)}  ${fields.map((field) => `${field} ${format(p[field] ?? 0)}`).join(', ')}`)));
  container.replaceChildren(svg('svg', { width, height, role: 'img', 'aria-label': `${fields.join(' and ')} over time` }, ...axes.flat(), ...lines, ...probes));
}
