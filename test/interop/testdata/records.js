// Reads the records feed with one of Jetstream's clients, as its documentation shows, and prints each event.
// Usage: node records.js skyware|atcute|v2 RELAY_URL CURSOR [COLLECTION]
import { JetstreamSubscription } from '@atcute/jetstream'
import { websocket } from '@atproto/ws-client'
import { Jetstream } from '@skyware/jetstream'

const [client, relayUrl, cursorText, ...wantedCollections] = process.argv.slice(2)
const url = relayUrl.replace(/^http/, 'ws')
const cursor = Number(cursorText)
const print = (event) => console.log(`event ${JSON.stringify(event)}`)

if (client === 'skyware') {
  const jetstream = new Jetstream({ endpoint: `${url}/subscribe`, cursor, wantedCollections })
  for (const kind of ['commit', 'identity', 'account']) jetstream.on(kind, print)
  jetstream.on('error', () => {}) // it reconnects by itself
  jetstream.start()
} else if (client === 'v2') {
  // Bluesky's stream client, with the rule of Jetstream's own: resume at the last seq, and drop what is not above it.
  let last = cursor
  const address = () => `${url}/xrpc/network.bsky.jetstream.subscribeEvents?${new URLSearchParams([['cursor', last], ...wantedCollections.map((c) => ['collections', c])])}`
  for await (const text of websocket(address, { dataMode: 'text', protocols: ['xrpc.v1.json'], maxReconnectSeconds: 1 })) {
    const { $type, seq, did, time, witnessedAt, ...fields } = JSON.parse(text).payload
    const kind = $type.split('#')[1]
    if (kind === 'info' || seq <= last) continue
    last = seq
    print({ did, time_us: seq, kind, [kind]: fields[kind] ?? fields }) // in the first version's shape
  }
} else {
  // Its schema wants a handle in each identity event, which Jetstream leaves out too where the host did.
  const onError = ({ issues: [{ path }] }) => path.map(({ key }) => key).join('.') === 'identity.handle' && print(path[0].input)
  for await (const event of new JetstreamSubscription({ url, cursor, wantedCollections, onError })) print(event)
}
