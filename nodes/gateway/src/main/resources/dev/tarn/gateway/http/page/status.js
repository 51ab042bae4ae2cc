// Shows the overview, and asks for it again while the page is visible.
import * as api from './api.js';
import {chart} from './chart.js';
import {byId, html, quiet, show, table} from './dom.js';
import {bytes, count, micros, millis, plural, rounded, time} from './format.js';

const REFRESH_MS = 3_000;
const LISTED_NODES = 50;
const LISTED_TRAFFIC = 60;
/** Up to this many servers, each is drawn large. */
const FEW_SERVERS = 60;
const NAME_ORDER = new Intl.Collator('en', {numeric: true});
const TONES = {
  healthy: 'good', up: 'good', active: 'good', standby: 'good',
  drained: 'calm', 'log only': 'calm', unknown: 'calm', held: 'calm', writing: 'calm',
  sealed: 'calm', 'not joined': 'calm', down: 'bad', unreachable: 'bad', impaired: 'bad', full: 'bad',
  'read-only': 'bad', aborted: 'bad',
};

let latest = {regions: [], datasets: [], pushes: [], rebuilds: [], troubles: [], traffic: [], hot_keys: []};

const tone = state => TONES[state] ?? 'warn';
const badge = (state, text = state) => html('span', {class: `badge ${tone(state)}`}, text);
const sum = (rows, field) => rows.reduce((total, row) => total + (row[field] ?? 0), 0);
const allNodes = () => latest.regions.flatMap(region => region.nodes);

function progress(done, total, text) {
  return html('span', {class: 'progress'}, html('progress', {max: total || 1, value: Math.min(done, total)}), text);
}

function problems() {
  const unserved = sum(latest.regions, 'unserved_partitions');
  const endangered = sum(latest.regions, 'endangered_partitions');
  const troubled = allNodes().filter(node => node.troubled).length;
  return [
    ...latest.regions.filter(region => tone(region.state) === 'bad').map(region => `${region.name} is ${region.state}`),
    unserved && `${plural(unserved, 'partition')} unserved in a region`,
    endangered && `${plural(endangered, 'partition')} down to one replica`,
    troubled && `${plural(troubled, 'node')} to check`,
    latest.troubles.length && `${latest.troubles[0].server}: ${latest.troubles[0].cause}`,
  ].filter(Boolean);
}

function showSummary(text, kind) {
  byId('summary').className = `badge ${kind}`;
  if (byId('summary').textContent !== text) byId('summary').textContent = text;
}

/** A badge for each state, such as "3 up". */
function tally(nodes) {
  return [...Map.groupBy(nodes, node => node.state)].map(([state, some]) =>
    badge(state, `${count(some.length)} ${state}`));
}

function regionCard(region) {
  const withRole = role => region.nodes.filter(node => node.role === role);
  const servers = withRole('server');
  const cell = node => html('i', {class: tone(node.state), title: `${node.name}: ${node.state}`, 'data-node': node.name});
  const roles = [['Servers', servers], ['Controllers', withRole('controller')], ['Log nodes', withRole('log')]];
  return html('article', {class: 'card'},
    html('h2', {}, region.name, badge(region.state)),
    html('div', {class: servers.length > FEW_SERVERS ? 'servers many' : 'servers'}, servers.map(cell)),
    html('dl', {}, roles.flatMap(([title, nodes]) => [html('dt', {}, title), html('dd', {}, tally(nodes))])));
}

function showWork() {
  show('pushes', table(latest.pushes, [
    ['Dataset', push => push.dataset],
    ['Region', push => push.region],
    ['Stage', push => badge(push.stage)],
    ['Arrived', push => bytes(push.bytes), 'number'],
    ['Replicas ready', push =>
      progress(push.ready_replicas, push.replicas, `${count(push.ready_replicas)} of ${count(push.replicas)}`)],
  ], 'No push is running.'));
  const rebuilds = sum(latest.regions, 'rebuilds');
  byId('rebuild-count').textContent =
    rebuilds > latest.rebuilds.length ? `${latest.rebuilds.length} of ${count(rebuilds)}` : '';
  show('rebuilds', table(latest.rebuilds, [
    ['Server', rebuild => rebuild.server],
    ['Partition', rebuild => `${rebuild.dataset} / ${rebuild.partition}`],
    ['Copied', ({bytes: done, expected_bytes: total}) =>
      total ? progress(done, total, `${bytes(done)} of ${bytes(total)}`) : bytes(done)],
  ], 'No replica is being rebuilt.'));
}

function notes(dataset) {
  const failed = dataset.pushes.findLast(push => push.failure);
  return [
    dataset.versions.at(-1).rollback ? badge('held', 'rolled back') : null,
    dataset.behind.length ? badge('behind', `behind in ${dataset.behind.join(', ')}`) : null,
    dataset.writes_refused ? badge('down', dataset.writes_refused) : null,
    failed ? quiet(`Last aborted push: ${failed.failure}`) : null,
  ];
}

function showDatasets() {
  const asOf = version => version.as_of ? time(version.as_of) : '–';
  show('datasets', table(latest.datasets, [
    ['Name', dataset => html('b', {}, dataset.name)],
    ['Key', dataset => dataset.key.join(', ') || quiet('bytes')],
    ['Version', dataset => count(dataset.version), 'number'],
    ['As of', dataset => asOf(dataset.versions.at(-1))],
    ['Previous', dataset => dataset.versions.slice(0, -1).map(kept => kept.version).join(', ') || '–', 'number'],
    ['Keys', dataset => count(dataset.keys), 'number'],
    ['Size', dataset => bytes(dataset.bytes), 'number'],
    ['Partitions', dataset => count(dataset.partitions), 'number'],
    ['', notes, 'notes'],
  ], 'There is no dataset yet.'));
  show('dataset', ...latest.datasets.map(dataset => html('option', {value: dataset.name}, dataset.name)));
  showKeyInputs();
}

function showTraffic() {
  const busiest = latest.traffic.toSorted((a, b) => b.keys_per_second - a.keys_per_second).slice(0, LISTED_TRAFFIC);
  const listed = new Set(busiest);
  byId('traffic-count').textContent =
    listed.size < latest.traffic.length ? `the busiest ${listed.size} of ${count(latest.traffic.length)}` : '';
  show('traffic', table(latest.traffic.filter(row => listed.has(row)), [
    ['Dataset', row => html('b', {}, row.dataset)],
    ['Region', row => row.region],
    ['Keys read a second', row => count(row.keys_per_second), 'number'],
    ['Read a second', row => bytes(row.bytes_per_second), 'number'],
    ['Read p99', row => row.read_p99_micros ? micros(row.read_p99_micros) : '–', 'number'],
    ['Writes a second', row => count(row.writes_per_second), 'number'],
    ['Lag', row => millis(row.lag_ms), 'number'],
    ['On disks', row => bytes(row.disk_bytes), 'number'],
  ], 'There is no dataset yet.'));
  show('hot-keys', table(latest.hot_keys, [
    ['Dataset', row => row.dataset],
    ['Region', row => row.region],
    ['Key', row => row.key],
    ['Reads a second', row => count(row.reads_per_second), 'number'],
  ], 'No key stands out.'));
}

function showKeyInputs() {
  const columns = latest.datasets.find(dataset => dataset.name === byId('dataset').value)?.key ?? [];
  show('key-parts', ...(columns.length ? columns : ['Key']).map(column => html('label', {}, column, html('input', {}))));
}

function showNodes() {
  const words = byId('filter').value.toLowerCase().split(/\s+/);
  const matches = node => {
    const text = [node.name, node.zone, node.role, node.state].join(' ').toLowerCase();
    return words.every(word => text.includes(word));
  };
  const found = allNodes().filter(matches).sort((a, b) => b.troubled - a.troubled);
  byId('node-count').textContent =
    found.length > LISTED_NODES ? `${LISTED_NODES} of ${count(found.length)}, trouble first` : '';
  show('nodes', table(found.slice(0, LISTED_NODES), [
    ['Name', node => node.name],
    ['Role', node => node.role],
    ['Zone', node => node.zone ?? '–'],
    ['State', node => badge(node.state)],
    ['Serving', node => node.replicas === undefined ? '–' : `${node.serving} of ${node.replicas}`, 'number'],
    ['Keys a second', node => count(node.keys_per_second), 'number'],
    ['Read p99', node => micros(node.read_p99_micros), 'number'],
    ['Lag', node => millis(node.lag_ms), 'number'],
    ['Free disk', node => bytes(node.free_disk_bytes), 'number'],
  ], 'No node matches.'));
}

function showOverview() {
  const found = problems();
  showSummary(found.join(' · ') || 'All is well', found.length ? 'warn' : 'good');
  show('regions', ...latest.regions.map(regionCard));
  show('charts',
    chart('Keys read a second', latest.regions, 'keys_per_second', rounded),
    chart('Read p99, slowest server', latest.regions, 'read_p99_micros', micros),
    chart('Lag, worst replica', latest.regions, 'lag_ms', millis));
  showWork();
  showDatasets();
  showTraffic();
  showNodes();
}

async function refresh() {
  try {
    latest = await api.overview();
  } catch (failure) {
    showSummary(failure.status ? failure.message : 'The gateway does not answer', 'bad');
    byId('sign-in').hidden = failure.status !== 401 && failure.status !== 403;
    document.body.classList.add('stale');
    return;
  }
  latest.regions.forEach(region => region.nodes.sort((a, b) => NAME_ORDER.compare(a.name, b.name)));
  byId('sign-in').hidden = true;
  document.body.classList.remove('stale');
  byId('updated').textContent = `Updated ${new Date().toLocaleTimeString()}`;
  showOverview();
}

async function keepFresh() {
  try {
    if (!document.hidden) await refresh();
  } finally {
    setTimeout(keepFresh, REFRESH_MS);
  }
}

async function lookUp() {
  const parts = [...byId('key-parts').querySelectorAll('input')].map(input => input.value);
  let text;
  try {
    const {values: [value], version, lag_ms} = await api.get(byId('dataset').value, parts.length > 1 ? parts : parts[0]);
    text = `Version ${version}, lag ${millis(lag_ms)}\n${value === null ? 'No such key' : JSON.stringify(value, null, 2)}`;
  } catch (failure) {
    text = failure.message;
  }
  Object.assign(byId('answer'), {textContent: text, hidden: false});
}

function onSubmit(id, action) {
  byId(id).addEventListener('submit', event => {
    event.preventDefault();
    action();
  });
}

onSubmit('look-up', lookUp);
onSubmit('sign-in', () => {
  api.signIn(byId('token').value);
  refresh();
});
byId('dataset').addEventListener('change', showKeyInputs);
byId('filter').addEventListener('input', showNodes);
byId('regions').addEventListener('click', ({target}) => {
  if (!target.dataset.node) return;
  byId('filter').value = target.dataset.node;
  showNodes();
  byId('nodes').scrollIntoView();
});
keepFresh();
