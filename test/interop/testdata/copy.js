// Keeps a copy of every record by the rules of Jetstream's second version, and prints it after each change.
// Usage: node copy.js RELAY_URL
import { zstdDecompressSync } from 'node:zlib'
import { websocket } from '@atproto/ws-client'

const base = `${process.argv[2]}/xrpc/network.bsky.jetstream.`
const dictionary = Buffer.from(await (await fetch(`${base}getZstdDictionary`)).arrayBuffer())
const copy = {} // DID → path → CID
let last = 0
let printing

const address = () => `${base.replace(/^http/, 'ws')}subscribeEvents?cursor=${last}&zstdDictionary=${dictionary.readUInt32LE(4)}`
for await (const frame of websocket(address, { dataMode: 'binary', protocols: ['xrpc.v1.json'], maxReconnectSeconds: 1 })) {
  const { $type, seq, did, operation, collection, rkey, cid, account } = JSON.parse(zstdDecompressSync(frame, { dictionary })).payload
  if ($type.endsWith('#info') || seq <= last) continue
  last = seq
  copy[did] ??= {}
  if ($type.endsWith('#sync') || account?.status === 'deleted') copy[did] = {}
  else if (operation === 'delete') delete copy[did][`${collection}/${rkey}`]
  else if (operation) copy[did][`${collection}/${rkey}`] = cid
  clearTimeout(printing)
  printing = setTimeout(() => console.log(`event ${JSON.stringify(copy)}`), 100)
}
