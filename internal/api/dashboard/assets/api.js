// Calls to this node. Every failure is an Error whose message is a sentence for the operator.

// A change may have to ask a host where its stream ends.
const answerTime = { GET: 8000, POST: 30000 };
// Not the page's own URL: that may hold a password, and fetch refuses one that does.
const base = location.origin + location.pathname;

export const sentence = (text) => text[0].toUpperCase() + text.slice(1) + (/[.?]$/.test(text) ? '' : '.');

export async function request(path, query = {}, options = {}) {
  const url = new URL(`${path}?${new URLSearchParams(query)}`, base);
  const response = await fetch(url, { signal: AbortSignal.timeout(answerTime[options.method ?? 'GET']), ...options }).catch(() => {
    const unsure = options.method === 'POST' ? ' The change may have been made all the same.' : '';
    throw new Error(`This node does not answer. Check that it runs, or open the dashboard on another.${unsure}`);
  });
  const body = await response.json().catch(() => {
    throw new Error(`The answer, with status ${response.status}, is not from a driftwood node. Check the proxy in front of it.`);
  });
  return { ok: response.ok, status: response.status, body };
}

async function call(path, query, options) {
  const { ok, body } = await request(path, query, options);
  if (ok) return body;
  throw new Error(body.error === 'Unavailable' ? 'The cluster has no leader that this node can reach.' : sentence(body.message || 'the request was refused'));
}

export const get = (path, query) => call(path, query);

// One form is open at a time, and its reason goes with each request that it makes.
let reason = '';
export const giveReason = (text) => { reason = text; };
export const post = (path, body, query) => call(path, { ...query, ...(reason && { reason }) }, { method: 'POST', body: JSON.stringify(body) });
