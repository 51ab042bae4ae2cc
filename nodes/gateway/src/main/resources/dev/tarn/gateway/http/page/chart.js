// One figure of each region over the time that its controller remembers.
import {html, svg} from './dom.js';

const WIDTH = 400, HEIGHT = 130, LEFT = 50, TOP = 8, BOTTOM = HEIGHT - 20;
const SERIES_COLOURS = 5;

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find(step => step * power >= value);
}

export function chart(title, regions, field, format) {
  const samples = regions.flatMap(region => region.history);
  const top = roundUp(Math.max(2, ...samples.map(sample => sample[field])));
  const minutes = Math.max(1, ...samples.map(sample => sample.age_ms / 6e4));
  const x = minutesAgo => WIDTH - (WIDTH - LEFT) * minutesAgo / minutes;
  const y = value => BOTTOM - (BOTTOM - TOP) * value / top;
  const colour = index => `series-${index % SERIES_COLOURS}`;
  const points = region => region.history
    .map(sample => `${x(sample.age_ms / 6e4).toFixed(1)},${y(sample[field]).toFixed(1)}`)
    .join(' ');
  return html('figure', {class: 'card'},
    html('h2', {}, title),
    svg('svg', {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': title},
      [0, top / 2, top].flatMap(value => [
        svg('line', {x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value)}),
        svg('text', {x: LEFT - 6, y: y(value) + 4, 'text-anchor': 'end'}, value === 0 ? '0' : format(value))]),
      svg('text', {x: LEFT, y: HEIGHT - 4}, `${Math.round(minutes)} min ago`),
      svg('text', {x: WIDTH, y: HEIGHT - 4, 'text-anchor': 'end'}, 'now'),
      regions.map((region, i) => svg('polyline', {class: colour(i), points: points(region)}))),
    html('figcaption', {}, regions.map((region, i) =>
      html('span', {}, html('i', {class: colour(i)}), `${region.name} `, html('b', {}, format(region[field]))))));
}
