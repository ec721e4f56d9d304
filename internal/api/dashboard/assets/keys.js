// Each function draws one list of what consumers may use, or have used.

import { button, byId, table } from './dom.js';
import { bytes, count, duration, relative } from './format.js';

const quota = (value, format, unit = '') => (value === undefined || value < 0 ? '–' : format(value) + unit);

export function usage(rows, shown) {
  byId('usage-note').textContent = rows.length === shown ? `the first ${shown}, by day in UTC` : 'a week, by day in UTC';
  table('usage', rows, 'Nothing has been charged.', [
    ['Day', (u) => u.day],
    ['Key', (u) => u.key, 'name'],
    ['Sent', (u) => bytes(u.liveBytes + u.replayBytes + u.backfillBytes + u.queryBytes), 'number'],
    ['Live', (u) => bytes(u.liveBytes), 'number wide'],
    ['Replays', (u) => bytes(u.replayBytes), 'number wide'],
    ['Backfills', (u) => bytes(u.backfillBytes), 'number wide'],
    ['Queries', (u) => bytes(u.queryBytes), 'number wide'],
    ['Bucket requests', (u) => count(u.bucketRequests), 'number wide'],
  ]);
}

export function keys(list, shown) {
  byId('keys-note').textContent = list.length === shown ? `the first ${shown}` : '';
  table('keys', list, 'No key is listed. The command driftwood keys add makes one.', [
    ['Key', (k) => k.name, 'name'],
    ['Plan', (k) => [k.plan, k.follow && 'follower'].filter(Boolean).join(', ')],
    ['Added', (k) => relative(k.added), 'wide'],
    ['', (k) => (k.revoked ? 'revoked' : button('Revoke', { action: 'revokeKey', subject: k.name })), 'number'],
  ]);
}

export function plans(list) {
  table('plans', list, '', [
    ['Plan', (p) => p.name, 'name'],
    ['Connections', (p) => quota(p.connections, count), 'number'],
    ['Rate', (p) => quota(p.bytesPerSecond, bytes, '/s'), 'number'],
    ['Replay', (p) => quota(p.replaySeconds, duration), 'number wide'],
    ['History', (p) => quota(p.historyBytesPerDay, bytes, '/day'), 'number wide'],
    ['Bucket requests', (p) => quota(p.bucketRequestsPerDay, count, '/day'), 'number wide'],
  ]);
}
