// Polls the admin API while the page is visible, and passes clicks on.

import { get, request } from './api.js';
import { ask, explain } from './dialogs.js';
import { byId, draw, el } from './dom.js';
import { filter, onFilter, setFilters } from './filters.js';
import { duration } from './format.js';
import * as access from './keys.js';
import * as moderation from './moderation.js';
import * as panels from './panels.js';

const [often, seldom] = [2000, 10_000];
const [shown, redactionsShown] = [100, 20];
const noticeTime = 10_000;
// Health waits for no other node, so a short silence tells.
const [healthEvery, healthTime] = [1000, 2000];

const sources = [];
let [healthProblems, clusterProblems, reachProblems] = [[], [], []];
let [recent, unwell] = [];

const age = (source) => (source.at ? `as of ${duration(Math.round((Date.now() - source.at) / 1000))} ago` : 'no figures');

function showProblems() {
  const failures = new Set(sources.filter((s) => s.failure && s.parts.length).map((s) => s.failure));
  const old = cluster.failure && (cluster.at ? `The dimmed figures are ${age(cluster)}.` : 'There are no figures for the cluster until then.');
  const problems = [...failures, ...reachProblems, ...(cluster.failure ? [] : clusterProblems), old, ...healthProblems];
  draw('problems', ...problems.filter(Boolean).map((text) => el('p', '', text)));
  for (const source of sources) {
    for (const part of source.parts) {
      part.classList.toggle('stale', Boolean(source.failure));
      part.dataset.age = source.failure ? age(source) : '';
    }
  }
}

// poll keeps some parts of the page current, each source at its own pace. A slow answer never replaces a later one.
function poll(ids, every, load, show) {
  let [asked, timer] = [0];
  const source = { parts: ids.map((id) => byId(id).closest('section') ?? byId(id)) };
  source.refresh = async () => {
    const turn = ++asked;
    clearTimeout(timer);
    const outcome = await Promise.resolve().then(load).then((answer) => ({ answer }), ({ message }) => ({ failure: message }));
    if (turn !== asked) return;
    source.failure = outcome.failure;
    timer = setTimeout(() => document.hidden || source.refresh(), source.failure ? often : every);
    if (!source.failure) {
      source.at = Date.now();
      show(outcome.answer);
    }
    showProblems();
  };
  sources.push(source);
  return source;
}

// Only the public answer has the version, and only the operator's keeps the names in a warning.
poll([], seldom, () => request('../xrpc/_health'), ({ body }) => { byId('version').textContent = body.version ?? ''; });
poll([], healthEvery, () => request('cluster/health', {}, { signal: AbortSignal.timeout(healthTime) }).catch(() => ({ body: {} })), ({ ok, status, body }) => {
  unwell = status === 503;
  const [text, tone] = !status ? ['not answering', 'bad'] : [401, 403, 429].includes(status) ? ['password refused', 'bad'] : !ok ? ['not serving', 'bad'] : body.message ? ['serving, with a warning', 'warn'] : ['serving', 'good'];
  Object.assign(byId('health'), { textContent: text, className: `badge ${tone}` });
  healthProblems = body.message ? [`This node: ${body.message}.`] : [];
});

let lastCluster;
const cluster = poll(['figures', 'leading-newAccounts', 'leading-events', 'leading-bytes'], often, () => get('cluster'), (answer) => {
  lastCluster = answer;
  clusterProblems = panels.clusterProblems(answer);
  panels.figures(answer, recent);
  panels.leaders(answer.leaders);
  panels.nodes(answer);
  if (answer.window.redactions !== redactions.made) redactions.refresh();
});

// Without a leader, this node asks the others itself.
poll(['nodes'], often, () => (cluster.failure || unwell ? get('cluster/reach') : null), (answer) => {
  reachProblems = answer ? panels.reachProblems(answer) : [];
  if (answer && cluster.failure) panels.reach(answer);
});

const period = () => Number(filter('period'));
const activity = poll(['rate', 'latency', 'refusals'], often, () => get('activity', { seconds: period() }), (answer) => {
  recent = panels.evenRates(answer);
  if (lastCluster) panels.figures(lastCluster, recent);
  panels.activity(recent, period());
});

async function loadHosts() {
  const [search, status, refused] = ['search', 'status', 'refused'].map(filter);
  const { hosts } = await get('hosts', { order: 'busiest', limit: shown, search, status, refused });
  const hidden = !hosts.length && (status || refused) ? (await get('hosts', { limit: 1, search })).hosts.length > 0 : false;
  return { hosts, hidden, search, refused };
}

const hosts = poll(['hosts'], often, loadHosts, (found) => panels.hosts(found, shown));
const consumers = poll(['consumers'], often, () => get('consumers', { limit: shown, search: filter('consumer') }), panels.consumers);
poll(['repairs'], often, () => get('repairs', { limit: shown }), panels.repairs);

async function loadRedactions() {
  redactions.made = lastCluster?.window.redactions ?? 0;
  return (await get('repo/redactions', { cursor: Math.max(0, redactions.made - redactionsShown) })).redactions;
}

poll(['limits'], seldom, () => get('hosts/limits', { limit: shown }), (rules) => moderation.limits(rules, shown));
poll(['bans'], seldom, () => Promise.all([get('subs/listDomainBans'), get('consumers/bans')]), ([d, c]) => moderation.bans(d.banned_domains, c.addresses));
const takedowns = poll(['takedowns'], seldom, () => get('repo/takedowns', { limit: shown, cursor: filter('after') }), (page) => moderation.takedowns(page, filter('after')));
const redactions = poll(['redactions'], seldom, loadRedactions, (list) => moderation.redactions(list, lastCluster?.window ?? {}));
const audit = poll(['audit'], seldom, () => get('audit', { limit: shown, subject: filter('acted') }), (page) => moderation.audit(page, filter('acted')));
poll([], seldom, () => get('whoami'), ({ name, role }) => {
  byId('operator').textContent = name === role ? '' : `${name} (${role})`;
  document.body.dataset.role = role;
});

onFilter(['acted'], audit.refresh);
const usage = poll(['usage'], seldom, () => get('usage', { days: 7, limit: shown, search: filter('key') }), (rows) => access.usage(rows, shown));
const keys = poll(['keys'], seldom, () => get('keys', { limit: shown, search: filter('key') }), (list) => access.keys(list, shown));
poll(['plans'], seldom, () => get('plans'), access.plans);

onFilter(['key'], () => [usage, keys].forEach((source) => source.refresh()));
onFilter(['period'], activity.refresh);
onFilter(['search', 'status', 'refused'], hosts.refresh);
onFilter(['consumer'], consumers.refresh);
onFilter(['after'], takedowns.refresh);

const refreshAll = () => sources.forEach((source) => source.refresh());
let noticeTimer;

const clearNotice = () => byId('notice').replaceChildren();

// A warning stays until the next click.
function announce({ text, warning }) {
  byId('notice').textContent = text;
  clearTimeout(noticeTimer);
  document.removeEventListener('click', clearNotice);
  if (warning) document.addEventListener('click', clearNotice, { once: true });
  else noticeTimer = setTimeout(clearNotice, noticeTime);
  refreshAll();
}

byId('explain-form').addEventListener('submit', (event) => {
  event.preventDefault();
  explain(byId('subject').value);
});
document.addEventListener('click', ({ target: { dataset } }) => {
  if (dataset.explain) explain(dataset.explain);
  if (dataset.action) ask({ ...dataset }, announce);
  if (dataset.filters) setFilters(JSON.parse(dataset.filters));
  if (dataset.reveal) byId(dataset.reveal).closest('section').scrollIntoView();
});
document.addEventListener('visibilitychange', () => document.hidden || refreshAll());
refreshAll();
