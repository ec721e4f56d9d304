// Each function draws one answer of the admin API.

import { chart } from './chart.js';
import { badge, bar, byId, el, explainLink, table } from './dom.js';
import { bytes, compact, count, duration, relative } from './format.js';

const hostTones = { active: 'good', idle: 'quiet', offline: 'bad', throttled: 'warn', banned: 'bad' };
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const tooSmall = (cluster) => cluster.fitSeconds > 0 && cluster.fitSeconds < cluster.retentionSeconds;

function note(id, { items, total, silent }, order) {
  const shown = items.length < total ? `${items.length} of ${count(total)}` : count(total);
  byId(id).textContent = [total ? `${shown}, ${order}` : '', silent.length ? `no answer from ${silent.join(', ')}` : ''].filter(Boolean).join('; ');
}

export function clusterProblems(cluster) {
  return [
    ...cluster.nodes.filter((n) => n.conditions.length).map((n) => `Node ${n.addr}: ${n.conditions.join(', ')}.`),
    cluster.unavailable > 0 && `Part of the history cannot be read. Extents with no copy on a live store: ${count(cluster.unavailable)}.`,
    tooSmall(cluster) && `At this rate the disks hold ${duration(cluster.fitSeconds)} of the ${duration(cluster.retentionSeconds)} to be kept. The feed stops when they are full: add stores, or lower --retention.`,
  ].filter(Boolean);
}

export function figures(cluster, activity) {
  const figure = (name, value, detail, tone = '') => el('div', 'figure', el('span', 'quiet', name), el('strong', tone, value), el('span', 'quiet', detail));
  const now = activity.points.at(-1) ?? { rate: 0 };
  const hosts = sum(Object.values(cluster.hosts));
  const connected = hosts - (cluster.hosts.offline ?? 0) - (cluster.hosts.banned ?? 0);
  byId('figures').replaceChildren(
    figure('Events a second', count(now.rate), `seq ${count(cluster.head)}`),
    figure('Latency, p99', now.p99 ? duration(now.p99) : '–', now.p50 ? `p50 ${duration(now.p50)}` : 'no events'),
    figure('Hosts connected', count(connected), `of ${count(hosts)}`),
    figure('Accounts', count(cluster.accounts), `${count(cluster.marked)} await a check`),
    figure('Consumers', count(sum(cluster.nodes.filter((n) => n.up).map((n) => n.consumers))), 'on all edges'),
    figure('Copies', count(cluster.copies), `${count(cluster.underReplicated)} of ${count(cluster.extents)} extents short`, cluster.underReplicated ? 'warn' : ''),
    figure('Retention that fits', cluster.fitSeconds ? duration(cluster.fitSeconds) : '–',
      `${duration(Math.round(cluster.keptSeconds))} kept of ${duration(cluster.retentionSeconds)}`, tooSmall(cluster) ? 'bad' : ''),
  );
}

export function nodes(cluster) {
  byId('nodes-note').textContent = `term ${cluster.term}; the log holds ${bytes(cluster.bytes)}; copies synced before an event goes out: ${cluster.syncCopies}`;
  const disk = (n) => (n.diskTotal ? [bar(n.stored / (n.stored + n.diskFree || 1)), `${bytes(n.stored)} stored, ${bytes(n.diskFree)} free`] : '');
  const state = (n) => (n.conditions.length ? n.conditions.map((c) => badge(c, n.up ? 'warn' : 'bad')) : badge('up', 'good'));
  const vote = (n) => (n.up && n.addr === cluster.leader ? badge('leader', 'series-0') : n.voter ? badge('voter', 'quiet') : '');
  table('nodes', cluster.nodes.toSorted((a, b) => a.addr.localeCompare(b.addr, 'en', { numeric: true })), '', [
    ['Address', (n) => n.addr],
    ['Id', (n) => el('span', 'quiet', n.id)],
    ['State', state],
    ['Vote', vote],
    ['Roles', (n) => n.roles.join(', ')],
    ['Hosts', (n) => count(n.hosts), 'number'],
    ['Consumers', (n) => count(n.consumers), 'number'],
    ['Extents', (n) => count(n.extents), 'number'],
    ['Disk', disk],
  ]);
}

export function activity(recent, seconds) {
  chart(byId('rate'), recent, seconds, ['rate'], compact);
  chart(byId('latency'), recent, seconds, ['p99', 'p50'], duration);
  const refusals = Object.entries(recent.refusals).sort((a, b) => b[1] - a[1]);
  table('refusals', refusals, 'No event was refused.', [
    ['Reason', ([reason]) => reason.replaceAll('_', ' ')],
    ['Share', ([, n]) => bar(n / sum(Object.values(recent.refusals)))],
    ['Events', ([, n]) => count(n), 'number'],
  ]);
}

export function consumers(gathered) {
  note('consumers-note', gathered, 'furthest behind first');
  table('consumers', gathered.items, 'Nobody is reading the feed.', [
    ['Address', (c) => c.remote_addr],
    ['Client', (c) => c.user_agent + (c.shard ? ` (shard ${c.shard})` : '') + (c.problem ? `: ${c.problem}` : '')],
    ['Node', (c) => c.node],
    ['Sent', (c) => bytes(c.bytes), 'number'],
    ['Behind', (c) => count(c.lag_events), 'number'],
    ['Lag', (c) => (c.lag_seconds < 1 ? badge('live', 'good') : badge(duration(c.lag_seconds), 'warn')), 'number'],
  ]);
}

export function repairs(gathered) {
  note('repairs-note', gathered, 'those under way first');
  table('repairs', gathered.items, 'No account is being checked or resynced.', [
    ['Account', (r) => explainLink(r.did)],
    ['Host', (r) => explainLink(r.host)],
    ['Stage', (r) => `${r.stage} ${relative(r.nextTry)}`],
    ['Fetched', (r) => (r.fetched ? bytes(r.fetched) : ''), 'number'],
    ['Earlier attempts', (r) => count(r.attempts), 'number'],
    ['Last error', (r) => r.lastError ?? ''],
  ]);
}

export function hosts(page, limit) {
  byId('hosts-note').textContent = page.hosts.length === limit ? `the ${limit} busiest; search to find any other` : `${page.hosts.length}, busiest first`;
  const trouble = (h) => h.problem ?? (h.lastRefusal ? `refused ${relative(h.lastRefusal.at)}: ${h.lastRefusal.reason}` : '');
  table('hosts', page.hosts, 'No host matches. Add one with: driftwood hosts add HOST', [
    ['Host', (h) => explainLink(h.hostname)],
    ['Status', (h) => [badge(h.status, hostTones[h.status]), h.behind ? badge('behind', 'warn') : '']],
    ['Accounts', (h) => count(h.accounts), 'number'],
    ['To check', (h) => (h.marked ? count(h.marked) : ''), 'number'],
    ['Seq', (h) => count(h.seq), 'number'],
    ['Last event', (h) => relative(h.lastEvent)],
    ['Node', (h) => h.node ?? ''],
    ['Last trouble', trouble],
  ]);
}

export function explanation({ subject, flowing, state, next, facts }) {
  byId('explanation-body').replaceChildren(
    el('h2', '', subject, flowing ? badge('coming through', 'good') : badge('not coming through', 'bad')),
    el('p', '', state),
    el('p', '', el('strong', '', 'Next: '), next),
    el('dl', '', ...facts.flatMap(({ name, value }) => [el('dt', '', name), el('dd', '', value)])),
  );
}
