// One figure of each region over the last ten minutes.
import {html, svg} from './dom.js';

const WIDTH = 400, HEIGHT = 130, LEFT = 50, TOP = 8, BOTTOM = HEIGHT - 20;
const SPAN_MINUTES = 10;
const SERIES_COLOURS = 5;

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find(step => step * power >= value);
}

export function chart(title, regions, field, format) {
  const top = roundUp(Math.max(2, ...regions.flatMap(region => region.history.map(sample => sample[field]))));
  const x = minutesAgo => WIDTH - (WIDTH - LEFT) * minutesAgo / SPAN_MINUTES;
  const y = value => BOTTOM - (BOTTOM - TOP) * value / top;
  const colour = index => `series-${index % SERIES_COLOURS}`;
  const points = region => region.history
    .filter(sample => sample.age_ms <= SPAN_MINUTES * 6e4)
    .map(sample => `${x(sample.age_ms / 6e4).toFixed(1)},${y(sample[field]).toFixed(1)}`)
    .join(' ');
  return html('figure', {class: 'card'},
    html('h2', {}, title),
    svg('svg', {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': title},
      [0, top / 2, top].flatMap(value => [
        svg('line', {x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value)}),
        svg('text', {x: LEFT - 6, y: y(value) + 4, 'text-anchor': 'end'}, value === 0 ? '0' : format(value))]),
      svg('text', {x: LEFT, y: HEIGHT - 4}, `${SPAN_MINUTES} min ago`),
      svg('text', {x: WIDTH, y: HEIGHT - 4, 'text-anchor': 'end'}, 'now'),
      regions.map((region, i) => svg('polyline', {class: colour(i), points: points(region)}))),
    html('figcaption', {}, regions.map((region, i) =>
      html('span', {}, html('i', {class: colour(i)}), `${region.name} `, html('b', {}, format(region[field]))))));
}
