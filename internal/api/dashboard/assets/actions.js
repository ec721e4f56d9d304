// What an operator can change. `run` gets the form's values, and returns the outcome, as `told` does.
// `present` says what holds for a subject now. An action that is `final` cannot be undone, so its subject must be typed again.

import { get, post, request, sentence } from './api.js';
import { compact, count, limit } from './format.js';

// told puts a change's answer in words. One with a `warning` is to stay in sight.
function told(outcome, { caveat, notInForce, droppedThrough, redaction, unsaved }, remark) {
  const sentences = [
    notInForce ? 'There was no such ban or takedown to lift.' : !caveat && `${outcome}.`,
    caveat && (notInForce ? `Note that ${caveat}.` : `Done, but ${caveat}.`),
    droppedThrough !== undefined && `It is read from after its seq ${droppedThrough}.`,
    redaction && 'The bytes are erased next: see Redactions.',
    remark,
    unsaved && `Warning: ${sentence(unsaved)}`,
  ];
  return { text: sentences.filter(Boolean).join(' '), warning: Boolean(caveat || notInForce || remark || unsaved) };
}

const once = (outcome, send) => async (values) => told(`${outcome} ${values.subject}`, await send(values));
const inQuery = (path) => ({ subject }) => post(path, {}, { host: subject });
const inBody = (path, field, query) => ({ subject }) => post(path, { [field]: subject }, query);

// eachPage goes through a host's accounts, a page with each request.
const eachPage = (outcome, path) => async ({ subject }, progress) => {
  let [accounts, cursor, notes] = [0, '', {}];
  do {
    const page = await post(path, { host: subject, cursor }).catch((error) => {
      throw new Error(accounts ? `${error.message} It stopped after ${count(accounts)} accounts, and can safely be repeated.` : error.message);
    });
    [accounts, cursor, notes] = [accounts + page.accounts, page.cursor, { ...notes, ...page }];
    progress(`${count(accounts)} accounts so far. Keep this page open.`);
  } while (cursor);
  return told(`${outcome} ${subject} and ${count(accounts)} of its accounts`, notes);
};

// A count may be grouped by thousands. A rate may have a fraction, so a comma in it could mean either.
const [wholeNumber, decimal] = [/^(\d+|-1|[1-9]\d{0,2}([,_ ]\d{3})+)$/, /^\d+(\.\d+)?$/];

function parseLimit(text, name, pattern) {
  if (!text) return undefined;
  if (pattern.test(text)) return Number(text.replace(/[,_ ]/g, ''));
  throw new Error(`The limit of ${name} must be a number${text.includes(',') ? ' without that comma' : ''}, such as ${pattern === decimal ? '1500 or 0.5' : '100'}.`);
}

function changeLimits({ subject, accounts, rate }) {
  if (!accounts && !rate) throw new Error('Give a limit of accounts, of events a second, or both.');
  return post('pds/changeLimits', { host: subject, repo_limit: parseLimit(accounts, 'accounts', wholeNumber), per_second: parseLimit(rate, 'events', decimal) });
}

async function presentLimits(subject) {
  const name = subject.trim().toLowerCase().replace(/^default$/, '*');
  const say = (accounts, rate) => `Now, accounts: ${limit(accounts) || 'not set'}; events a second: ${limit(rate) || 'not set'}.`;
  if (name.startsWith('*')) {
    const rule = (await get('hosts/limits')).find(({ host }) => host === name);
    return say(rule?.repo_limit, rule?.per_second);
  }
  const host = (await get('hosts', { search: name })).hosts.find(({ hostname }) => hostname === name);
  if (!host) return '';
  const { seconds, events } = (await get('cluster')).leaders;
  const sent = events.hosts.find((leader) => leader.host === name);
  return say(host.accountLimit ?? 0, host.rateLimit ?? 0) + (sent ? ` It has lately sent ${compact(sent.count / seconds)} a second.` : '');
}

async function disconnect({ subject, node, id }) {
  const { consumers, silent } = await post('consumers/disconnect', { address: subject, node, id: Number(id) });
  if (silent.length) throw new Error(`No answer from ${silent.join(', ')}.`);
  return told(consumers ? `Disconnected the consumer at ${subject}, #${id} on ${node}` : `The consumer at ${subject} had left already`, {});
}

const onAnyAccount = (outcome, path) => async ({ subject }) => {
  const unseen = await request('repo/status', { did: subject }).then(({ body }) => body.error === 'RepoNotFound', () => false);
  return told(`${outcome} ${subject}`, await post(path, { did: subject }), unseen && 'This relay has not seen it: check its spelling.');
};

const [host, account, domain, address] = ['Host', 'DID', 'Domain', 'IP address or range'];
const erased = 'replay as notices of takedown from now on, and their bytes are erased.';

export const actions = {
  addHost: { title: 'Add host', subject: host, effect: 'A new host is read from its oldest event, and a known one is dialled again.', run: once('Added', inBody('pds/requestCrawl', 'hostname', { check: true })) },
  removeHost: { title: 'Remove host', subject: host, effect: 'It is neither read nor listed until someone adds it again.', run: once('Removed', inQuery('hosts/remove')) },
  banHost: { title: 'Ban host', subject: host, effect: 'It is not read until you unban it.', run: once('Banned', inQuery('pds/block')) },
  unbanHost: { title: 'Unban host', subject: host, effect: 'It is read from where it stopped, unless its domain is banned. A host that was unknown before its ban is forgotten. Accounts that are taken down stay so.', run: once('Unbanned', inQuery('pds/unblock')) },
  limit: {
    title: 'Set limits', subject: 'Host, *.example.com or default', fields: { accounts: 'Accounts', rate: 'Events a second' },
    effect: 'Accounts that turn up beyond the limit are held, and a host over its rate is read more slowly. 0 lifts a limit, -1 accounts admits nobody, and an empty field leaves it as it is.',
    present: presentLimits, run: once('Changed the limits of', changeLimits),
  },
  clearLimits: { title: 'Clear limits', subject: host, effect: 'A wider rule applies, if there is one.', run: once('Cleared the limits of', ({ subject }) => post('pds/changeLimits', { host: subject, clear: true })) },
  dropBacklog: { title: 'Drop backlog', subject: host, final: true, effect: 'Its unread events are never relayed. The accounts that wrote them are resynced.', run: once('Dropped the backlog of', inQuery('hosts/drop-backlog')) },
  takeDownHost: { title: 'Take down all accounts', subject: host, final: true, effect: 'The host is banned and its accounts are taken down, which you can reverse. Its backlog is dropped.', run: eachPage('Took down', 'hosts/takedown') },
  restoreHost: { title: 'Restore all accounts', subject: host, effect: 'The accounts that went down with the host are restored, and its ban is lifted.', run: eachPage('Restored', 'hosts/restore') },
  redactHost: { title: 'Redact all accounts', subject: host, final: true, effect: `The host is banned. Its accounts' events ${erased}`, run: eachPage('Redacted', 'repo/redact') },
  banDomain: { title: 'Ban domain', subject: domain, effect: 'No host at or under it is read.', run: once('Banned', inBody('subs/banDomain', 'domain')) },
  unbanDomain: { title: 'Unban domain', subject: domain, effect: 'Hosts that are banned by name stay so.', run: once('Unbanned', inBody('subs/unbanDomain', 'domain')) },
  takeDown: { title: 'Take down account', subject: account, effect: 'It is announced as taken down, and no more of its commits are relayed.', run: onAnyAccount('Took down', 'repo/takeDown') },
  restore: { title: 'Restore account', subject: account, effect: 'It is resynced if it missed commits. Redacted events do not come back.', run: once('Restored', inBody('repo/reverseTakedown', 'did')) },
  redact: { title: 'Redact account', subject: account, final: true, effect: `It is taken down. Its events ${erased}`, run: onAnyAccount('Redacted', 'repo/redact') },
  disconnect: { title: 'Disconnect consumer', subject: address, effect: 'This one connection is closed. The consumer may come back.', run: disconnect },
  banConsumer: { title: 'Ban consumer', subject: address, effect: "Every node refuses it the feeds, backfills and queries. A proxy's address stands for all consumers behind it.", run: once('Banned', inBody('consumers/ban', 'address')) },
  revokeKey: { title: 'Revoke key', subject: 'Key', final: true, effect: 'Every node refuses it, and closes its connections.', run: once('Revoked', inBody('keys/revoke', 'name')) },
  unbanConsumer: { title: 'Unban consumer', subject: address, effect: 'It may connect again.', run: once('Unbanned', inBody('consumers/unban', 'address')) },
};
