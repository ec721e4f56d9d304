// Polls the admin API while the page is visible.

import { byId, el } from './dom.js';
import * as panels from './panels.js';

const refreshEvery = 2000;
const answerTime = 8000;
const hostsShown = 100;
// Not the page's own URL: that may hold a password, and fetch refuses one that does.
const base = location.origin + location.pathname;

async function request(path, query = {}) {
  const response = await fetch(new URL(`${path}?${new URLSearchParams(query)}`, base), { signal: AbortSignal.timeout(answerTime) });
  return { ok: response.ok, body: await response.json() };
}

async function get(path, query) {
  const { ok, body } = await request(path, query);
  if (!ok) throw new Error(body.message);
  return body;
}

// newest wraps a loader so that a slow answer never replaces a later one.
function newest(load, show) {
  let asked = 0;
  return async () => {
    const turn = ++asked;
    const answer = await load();
    if (turn === asked) show(answer);
    return answer;
  };
}

const period = () => Number(byId('window').value);
const refreshActivity = newest(() => get('activity', { seconds: period() }), (recent) => panels.activity(recent, period()));
const refreshHosts = newest(
  () => get('hosts', { order: 'busiest', limit: hostsShown, search: byId('search').value, status: byId('status').value }),
  (page) => panels.hosts(page, hostsShown));

async function refreshHealth() {
  const { ok, body } = await request('../xrpc/_health').catch(() => ({ body: { message: 'it does not answer' } }));
  const [text, tone] = !ok ? ['not serving', 'bad'] : body.message ? ['serving, with a warning', 'warn'] : ['serving', 'good'];
  Object.assign(byId('health'), { textContent: text, className: `badge ${tone}` });
  byId('version').textContent = body.version ?? '';
  return body.message ? [`This node: ${body.message}.`] : [];
}

async function refreshCluster() {
  const [cluster, recent] = await Promise.all([get('cluster'), refreshActivity()]);
  panels.figures(cluster, recent);
  panels.nodes(cluster);
  return panels.clusterProblems(cluster);
}

async function refresh() {
  const outcomes = await Promise.allSettled([
    refreshHealth(), refreshCluster(), refreshHosts(),
    get('consumers', { limit: 100 }).then(panels.consumers),
    get('repairs', { limit: 100 }).then(panels.repairs),
  ]);
  const [health, cluster] = outcomes;
  const failure = outcomes.find((outcome) => outcome.reason)?.reason;
  const problems = [...health.value, ...(cluster.value ?? []), ...(failure ? [`The dimmed figures are old: ${failure.message}`] : [])];
  if (problems.join('') !== byId('problems').textContent) byId('problems').replaceChildren(...problems.map((text) => el('p', '', text)));
  for (const part of document.querySelectorAll('section, #figures')) part.classList.toggle('stale', Boolean(failure));
}

async function explain(subject) {
  await get('explain', { subject }).then(panels.explanation, (error) => byId('explanation-body').replaceChildren(el('p', 'bad', error.message)));
  byId('explanation').showModal();
}

// The next refresh reports whatever makes one of these fail.
const quietly = (action) => () => action().catch(() => {});
byId('window').addEventListener('change', quietly(refreshActivity));
byId('search').addEventListener('input', quietly(refreshHosts));
byId('status').addEventListener('change', quietly(refreshHosts));
byId('explain-form').addEventListener('submit', (event) => {
  event.preventDefault();
  explain(byId('subject').value);
});
document.addEventListener('click', ({ target }) => target.dataset.subject && explain(target.dataset.subject));

for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resume) => setTimeout(resume, refreshEvery));
}
