// Reads the records feed with one of Jetstream's clients, as its documentation shows, and prints each event.
// Usage: node records.js skyware|atcute RELAY_URL CURSOR [COLLECTION]
import { JetstreamSubscription } from '@atcute/jetstream'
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
} else {
  // Its schema wants a handle in each identity event, which Jetstream leaves out too where the host did.
  const onError = ({ issues: [{ path }] }) => path.map(({ key }) => key).join('.') === 'identity.handle' && print(path[0].input)
  for await (const event of new JetstreamSubscription({ url, cursor, wantedCollections, onError })) print(event)
}
