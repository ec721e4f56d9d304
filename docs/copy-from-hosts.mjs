// Keeps every active account's posts through a relay that keeps no records, in Node.js 22. It trusts the relay and the hosts.
// For a large network, fetch in parallel, store each account's rev, and skip those that listRepos shows unchanged.
// A new relay lists quiet accounts only as its sweeps find them, so list again after a day.
import { setTimeout as sleep } from 'node:timers/promises'

const relay = '127.0.0.1:2470', collection = 'app.bsky.feed.post'
const copy = new Map() // DID → rkey → record
const stale = new Map() // DID, or 'all' → commits since its fetch began
const mark = (did) => stale.set(did, [])
const get = (url) => fetch(url, { redirect: 'manual', signal: AbortSignal.timeout(30_000) })
let cursor = ''

async function* list(url, field) {
  for (let next = ''; next !== undefined; ) {
    const page = await (await get(url + (next && `&cursor=${encodeURIComponent(next)}`))).json()
    yield* page[field]
    next = page.cursor
  }
}

async function load(did) {
  const records = new Map()
  const found = await get(`http://${relay}/xrpc/com.atproto.sync.getRepo?did=${did}`)
  if (found.status === 403 || found.status === 404) return records // inactive
  const host = new URL(found.headers.get('location')).origin
  const url = `${host}/xrpc/com.atproto.repo.listRecords?repo=${did}&collection=${collection}&limit=100`
  for await (const { uri, value } of list(url, 'records')) records.set(uri.split('/').pop(), value)
  return records
}

function apply(did, commits) {
  const records = copy.get(did)
  for (const { operation, rkey, record } of commits) operation === 'delete' ? records.delete(rkey) : records.set(rkey, record)
  console.log(did, [...records.keys()].sort().join())
}

async function refresh(did) {
  const commits = mark(did).get(did)
  if (did === 'all') {
    for (const known of copy.keys()) mark(known)
    for await (const repo of list(`http://${relay}/xrpc/com.atproto.sync.listRepos?limit=1000`, 'repos')) mark(repo.did)
  } else {
    copy.set(did, await load(did))
    apply(did, commits)
  }
  if (stale.get(did) === commits) stale.delete(did) // unless marked again
}

function follow() {
  const socket = new WebSocket(`ws://${relay}/subscribe?wantedCollections=${collection}&cursor=${cursor}`)
  socket.onopen = () => cursor || mark('all')
  socket.onclose = socket.onerror = () => {
    socket.onclose = socket.onerror = null
    setTimeout(follow, 200)
  }
  socket.onmessage = ({ data }) => {
    const { did, kind, commit, error, info, time_us } = JSON.parse(data)
    if (error?.name === 'OutdatedCursor') cursor = ''
    else if (info?.name === 'OutdatedCursor') mark('all')
    else if (!error) cursor = time_us + 1
    if (kind === 'sync' || kind === 'account' || commit?.note) mark(did)
    else if (commit && stale.has(did)) stale.get(did).push(commit)
    else if (commit) copy.has(did) ? apply(did, [commit]) : mark(did)
  }
}

follow()
for (;; await sleep(1000)) for (const did of [...stale.keys()]) await refresh(did).catch(console.error)
