// Each function draws one list of what operators have decided.

import { button, byId, explainLink, table } from './dom.js';
import { count, limit, relative } from './format.js';

export function limits(rules, shown) {
  byId('limits-note').textContent = rules.length === shown ? `the first ${shown}` : '';
  table('limits', rules, 'No limit is set.', [
    ['Hosts', (r) => (r.host === '*' ? 'default' : r.host), 'name'],
    ['Accounts', (r) => limit(r.repo_limit), 'number'],
    ['Events/s', (r) => limit(r.per_second), 'number'],
    ['', (r) => [button('Change', { action: 'limit', subject: r.host }), button('Clear', { action: 'clearLimits', subject: r.host })], 'number'],
  ]);
}

export function takedowns({ dids, cursor }, after) {
  byId('takedowns-first').hidden = !after;
  byId('takedowns-next').hidden = !cursor;
  byId('takedowns-next').dataset.filters = JSON.stringify({ after: cursor });
  table('takedowns', dids, after ? 'There are no more.' : 'No account is taken down.', [
    ['Account', explainLink, 'name'],
    ['', (subject) => button('Restore', { action: 'restore', subject }), 'number'],
  ]);
}

export function redactions(list, { redactions: made, erased }) {
  byId('redactions-note').textContent = list.length < made ? `the last ${list.length} of ${count(made)}` : '';
  table('redactions', list.toReversed(), 'Nothing has been redacted.', [
    ['Subject', (r) => explainLink(r.subject), 'name'],
    ['Accounts', (r) => count(r.accounts), 'number wide'],
    ['When', (r) => relative(r.at), 'wide'],
    ['Bytes', (r) => (r.number <= erased ? 'erased' : 'being erased')],
  ]);
}

export function bans(domains, consumers) {
  const rows = [...domains.map((name) => [name, 'domain', 'unbanDomain']), ...consumers.map((name) => [name, 'consumer', 'unbanConsumer'])];
  table('bans', rows, 'No domain or consumer is banned.', [
    ['Name', ([name]) => name, 'name'],
    ['Kind', ([, kind]) => kind],
    ['', ([subject, , action]) => button('Unban', { action, subject }), 'number'],
  ]);
}

export function audit({ acts, cursor }, search) {
  byId('audit-note').textContent = cursor ? 'the newest: “driftwood audit” lists all' : '';
  const details = (act) => Object.entries(act.details ?? {}).map(([name, value]) => ` ${name}=${value}`).join('');
  table('audit', acts, search ? 'No such change was found.' : 'No operator has changed anything.', [
    ['When', (act) => relative(act.at)],
    ['Who', (act) => act.actor],
    ['From', (act) => act.from, 'wide'],
    ['Request', (act) => act.request.replace('/admin/', '').split('?')[0]],
    ['Subject', (act) => act.subject + details(act), 'name'],
    ['Reason', (act) => act.reason ?? '', 'name wide'],
  ]);
}
