// Reads a relay with the reference consumer, and prints a line for each event that it accepts and each error.
// Usage: node consumer.js RELAY_URL DIRECTORY_URL
import { inspect } from 'node:util'
import { IdResolver } from '@atproto/identity'
import { Firehose } from '@atproto/sync'

const [relayUrl, plcUrl] = process.argv.slice(2)
let cursor = 0

await new Firehose({
  service: relayUrl.replace(/^http/, 'ws'),
  idResolver: new IdResolver({ plcUrl, fetch, timeout: 60_000 }), // its own fetch refuses loopback, and its 3 s are too few on a busy machine
  unauthenticatedHandles: true,
  getCursor: () => cursor,
  handleEvent: ({ seq, event, uri, did }) => {
    cursor = seq
    console.log(`accepted ${seq} ${event} ${uri ?? did}`)
  },
  onError: (error) => console.log(`error ${inspect(error, { depth: 1 })}`),
}).start()
