// Each function draws one answer of the admin API.

import { chart } from './chart.js';
import { badge, bar, button, byId, draw, el, explainLink, table } from './dom.js';
import { bytes, clock, compact, count, duration, relative } from './format.js';

const hostTones = { active: 'good', idle: 'quiet', offline: 'bad', throttled: 'warn', banned: 'bad' };
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const tooSmall = (cluster) => cluster.fitSeconds > 0 && cluster.fitSeconds < cluster.retentionSeconds;

const showHosts = (text, filters) => button(text, { reveal: 'hosts', filters: JSON.stringify({ search: '', status: '', refused: '', ...filters }) });
const byAddress = (list) => list.toSorted((a, b) => a.addr.localeCompare(b.addr, 'en', { numeric: true }));
const latency = (seconds) => `${seconds >= 3600 ? 'over ' : ''}${duration(seconds)}`; // the histogram ends there
const words = (label) => label.replaceAll('_', ' ');

function note(id, { items, total, silent }, order, lead = '') {
  const shown = items.length < total ? `${items.length} of ${count(total)}` : count(total);
  draw(id, [lead, total ? `showing ${shown}, ${order}` : '', silent.length ? `no answer from ${silent.join(', ')}` : ''].filter(Boolean).join('; '));
}

export function clusterProblems(cluster) {
  return [
    ...cluster.nodes.filter((n) => n.conditions.length).map((n) => `Node ${n.addr}: ${n.conditions.join(', ')}.`),
    cluster.unavailable > 0 && `Part of the history cannot be read. Extents with no copy on a live store: ${count(cluster.unavailable)}.`,
    ...(cluster.window.problems ?? []).map((problem) => `${problem}.`),
    tooSmall(cluster) && `At the live rate the disks hold ${duration(cluster.fitSeconds)} of the ${duration(cluster.retentionSeconds)} to be kept. The feed stops when they are full: add stores, or lower --retention.`,
  ].filter(Boolean);
}

export function reachProblems({ nodes: members, silent, leaderlessSeconds }) {
  const voters = members.filter((n) => n.voter);
  return [
    leaderlessSeconds > 0 && `This node has heard from no leader for ${duration(Math.ceil(leaderlessSeconds))}.`,
    voters.length > 0 && 2 * voters.filter((n) => n.up).length <= voters.length && 'Too few voters answer it. Unless only this node is cut off, the feed has stopped.',
    silent.length > 0 && `Silent: ${silent.join(', ')} (${silent.length} of ${members.length} nodes).`,
  ];
}

function retention(cluster) {
  const kept = `${duration(Math.round(cluster.keptSeconds))} kept of ${duration(cluster.retentionSeconds)}`;
  if (cluster.window.archived > 0) return ['Retention that fits', 'in a bucket', cluster.bufferSeconds ? `${kept}; room for ${duration(cluster.bufferSeconds)} without it` : kept];
  return ['Retention that fits', cluster.fitSeconds ? duration(cluster.fitSeconds) : 'unknown', kept, tooSmall(cluster) ? 'bad' : ''];
}

function keptRecords({ bytes: taken, budgetBytes, owed, unkept, importing }) {
  const detail = [
    budgetBytes ? `of ${bytes(budgetBytes)}` : 'with no limit',
    importing?.length > 0 && 'importing',
    owed + unkept > 0 && `${count(owed + unkept)} accounts lack some`,
  ];
  return ['Kept records', bytes(taken), detail.filter(Boolean).join('; '), unkept > 0 ? 'warn' : ''];
}

export function figures(cluster, activity) {
  const figure = (name, value, detail, tone = '') => el('div', 'figure', el('span', 'quiet', name), el('strong', tone, value), el('span', 'quiet', detail));
  const now = activity?.points.at(-1);
  const hosts = sum(Object.values(cluster.hosts));
  const connected = hosts - (cluster.hosts.offline ?? 0) - (cluster.hosts.banned ?? 0);
  draw('figures',
    figure('Events a second', now ? count(now.rate) : '–', `seq ${count(cluster.head)}`),
    figure('Latency, p99', now?.p99 ? latency(now.p99) : '–', now?.p50 ? `p50 ${latency(now.p50)}` : now ? 'no events' : ''),
    figure('Hosts connected', count(connected), `of ${count(hosts)}`),
    figure('Accounts', count(cluster.accounts), `${count(cluster.marked)} to check, ${count(cluster.held)} held`),
    figure('Consumers', count(sum(cluster.nodes.filter((n) => n.up).map((n) => n.consumers))), 'on all edges'),
    figure('Copies', count(cluster.copies), `${count(cluster.underReplicated)} of ${count(cluster.extents)} extents short`, cluster.underReplicated ? 'warn' : ''),
    figure(...retention(cluster)),
    ...(cluster.records ? [figure(...keptRecords(cluster.records))] : []),
    ...(cluster.zones ?? []).map((zone) => figure(`Losing zone ${zone.name}`, zone.survivable ? 'survivable' : 'not survivable', (zone.risks ?? []).join('; '), zone.survivable ? '' : 'bad')),
  );
}

export function nodes(cluster) {
  byId('nodes-note').textContent = `term ${cluster.term}; the log holds ${bytes(cluster.bytes)}; copies synced before an event goes out: ${cluster.syncCopies}`;
  const disk = (n) => (n.diskTotal ? [bar(n.stored / (n.stored + n.diskFree || 1)), `${bytes(n.stored)} stored, ${bytes(n.diskFree)} free`] : '');
  const state = (n) => (n.conditions.length ? n.conditions.map((c) => badge(c, n.up ? 'warn' : 'bad')) : badge('up', 'good'));
  const vote = (n) => (n.up && n.addr === cluster.leader ? badge('leader', 'series-0') : n.voter ? badge('voter', 'quiet') : '');
  table('nodes', byAddress(cluster.nodes), '', [
    ['Address', (n) => n.addr],
    ['Id', (n) => el('span', 'quiet', n.id), 'wide'],
    ...(cluster.zones ? [['Zone', (n) => n.zone ?? 'none']] : []),
    ['State', state],
    ['Vote', vote],
    ['Roles', (n) => n.roles.join(', '), 'wide'],
    ['Hosts', (n) => count(n.hosts), 'number'],
    ['Consumers', (n) => count(n.up ? n.consumers : 0), 'number'],
    ['Extents', (n) => count(n.extents), 'number'],
    ['Disk', disk],
  ]);
}

export function reach({ nodes: members }) {
  byId('nodes-note').textContent = 'as this node finds them now, without a leader';
  table('nodes', byAddress(members), 'This node has not joined a cluster yet.', [
    ['Address', (n) => n.addr],
    ['State', (n) => (n.up ? badge('answers', 'good') : badge('silent', 'bad'))],
    ['Vote', (n) => (n.voter ? badge('voter', 'quiet') : '')],
    ['Roles', (n) => n.roles.join(', '), 'wide'],
  ]);
}

export function leaders(all) {
  for (const [kind, format] of Object.entries({ newAccounts: count, events: count, bytes })) {
    byId(`leading-${kind}`).closest('section').querySelector('h2 small').textContent = all.seconds < 300 ? `in ${duration(Math.ceil(all.seconds))}` : 'in 5 minutes';
    table(`leading-${kind}`, all[kind].hosts, 'None.', [
      ['Host', (l) => explainLink(l.host), 'name'],
      ['Count', (l) => format(l.count), 'number'],
      ...(kind === 'events' ? [['A second', (l) => compact(l.count / all.seconds), 'number']] : []),
      ['Share', (l) => `${count((100 * l.count) / all[kind].total)}%`, 'number'],
    ]);
  }
}

// The feed moves in steps of up to a second, so the rate of one short sample is off by a fifth.
const rateSeconds = 10;

// evenRates gives each point the mean rate of the time before it.
export function evenRates(recent) {
  const mean = ({ time }) => {
    const rates = recent.points.filter((p) => time - rateSeconds < p.time && p.time <= time).map((p) => p.rate);
    return sum(rates) / rates.length;
  };
  return { ...recent, points: recent.points.map((point) => ({ ...point, rate: mean(point) })) };
}

export function activity(recent, seconds) {
  chart(byId('rate'), recent, seconds, ['rate'], compact);
  chart(byId('latency'), recent, seconds, ['p99', 'p50'], duration);
  draw('refusals-note', [
    'in this period',
    recent.countedSince && `a node has counted only since ${clock(recent.countedSince)}`,
    recent.silent.length && `no answer from ${recent.silent.join(', ')}`,
  ].filter(Boolean).join('; '));
  const refusals = Object.entries(recent.refusals).sort((a, b) => b[1] - a[1]);
  table('refusals', refusals, 'No event was refused.', [
    ['Reason', ([reason]) => showHosts(words(reason), { refused: reason }), 'name'],
    ['Share', ([, n]) => bar(n / sum(Object.values(recent.refusals)))],
    ['Events', ([, n]) => count(n), 'number'],
  ]);
}

export function consumers(gathered) {
  const { connected, behind } = gathered;
  note('consumers-note', gathered, 'furthest behind first', connected ? `${count(behind)} of ${count(connected)} behind` : '');
  const name = (c) => `#${c.id}, connected ${relative(c.connected_at)}`;
  const manage = (c) => [
    c.refused ? '' : button('Disconnect', { action: 'disconnect', subject: c.remote_addr, node: c.node, id: c.id, which: `It is ${name(c)}, with the client “${c.user_agent}”, on ${c.node}.` }),
    button('Ban', { action: 'banConsumer', subject: c.remote_addr }),
  ];
  table('consumers', gathered.items, connected ? 'No consumer matches.' : 'Nobody is reading the feed.', [
    ['Lag', (c) => (c.refused ? badge('refused', 'bad') : c.lag_seconds < 1 ? badge('live', 'good') : badge(duration(c.lag_seconds), 'warn'))],
    ['Address', (c) => [c.remote_addr, c.problem ? el('div', 'why quiet', c.problem) : ''], 'name'],
    ['Connection', name, 'wide'],
    ['Client', (c) => [c.key && `key ${c.key}`, c.user_agent, c.shard && `shard ${c.shard}`].filter(Boolean).join('; '), 'rest wide'],
    ['Feed', (c) => c.form ?? '', 'wide'],
    ['Node', (c) => c.node, 'wide'],
    ['Events behind', (c) => count(c.lag_events), 'number wide'],
    ['Sent', (c) => bytes(c.bytes), 'number wide'],
    ['', manage, 'number'],
  ]);
}

export function repairs(gathered) {
  note('repairs-note', gathered, 'those under way first');
  table('repairs', gathered.items, 'No account is being checked or resynced.', [
    ['Account', (r) => explainLink(r.did)],
    ['Host', (r) => explainLink(r.host)],
    ['Stage', (r) => `${r.stage} ${relative(r.nextTry)}`],
    ['Fetched', (r) => (r.fetched ? bytes(r.fetched) : ''), 'number wide'],
    ['Earlier attempts', (r) => count(r.attempts), 'number'],
    ['Last error', (r) => r.lastError ?? ''],
  ]);
}

function noHosts({ hidden, search }) {
  if (!hidden) return search ? 'No host has that in its name.' : 'There is no host yet.';
  return [search ? 'Hosts have that in their name, but the filter hides them. ' : 'No host passes this filter. ', showHosts('Clear the filter', { search })];
}

export function hosts(found, limit) {
  const { hosts: list, refused } = found;
  draw('hosts-note', list.length === limit ? `the ${limit} busiest; search to find any other` : `${list.length}, busiest first`,
    ...(refused ? [`; only those with the refusal “${words(refused)}” in the last hour. `, showHosts('Show all', {})] : []));
  const trouble = (h) => h.problem ?? (h.lastRefusal ? `refused ${relative(h.lastRefusal.at)}: ${h.lastRefusal.reason}` : '');
  table('hosts', list, noHosts(found), [
    ['Host', (h) => explainLink(h.hostname), 'name'],
    ['Status', (h) => [badge(h.status, hostTones[h.status]), h.behind ? badge('behind', 'warn') : '']],
    ['Accounts', (h) => count(h.accounts), 'number'],
    ['Held', (h) => (h.held ? count(h.held) : ''), 'number wide'],
    ['To check', (h) => (h.marked ? count(h.marked) : ''), 'number wide'],
    ['Seq', (h) => count(h.seq), 'number wide'],
    ['Last event', (h) => relative(h.lastEvent), 'wide'],
    ['Node', (h) => h.node ?? '', 'wide'],
    ['Last trouble', trouble, 'rest wide'],
  ]);
}
