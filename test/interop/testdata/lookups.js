// Answers GET /?service=URL&repo=DID&limit=N with all that @atproto/api gets from that service for the account's notes.
// Usage: node lookups.js PORT
import { createServer } from 'node:http'
import { AtpAgent, lexToJson } from '@atproto/api'

const collection = 'test.driftwood.note'
const outcome = (call) => call.then(({ data }) => lexToJson(data), ({ status, error, message }) => ({ status, error, message }))

async function answers(service, repo, limit) {
  const client = new AtpAgent({ service }).com.atproto.repo
  const list = (options) => outcome(client.listRecords({ repo, collection, ...options }))
  const get = (rkey, cid) => outcome(client.getRecord({ repo, collection, rkey, cid }))
  const all = { first: await list({}), other: await list({ collection: 'test.driftwood.none' }), absent: await get('absent') }
  for (const reverse of [false, true]) {
    const pages = (all[`pages, reverse ${reverse}`] = [await list({ limit, reverse })])
    while (pages.at(-1).cursor) pages.push(await list({ limit, reverse, cursor: pages.at(-1).cursor }))
    for (const cursor of ['-', 'k1', 'k15x', '~~']) all[`after ${cursor}, reverse ${reverse}`] = await list({ limit, reverse, cursor })
  }
  const records = all.first.records?.slice(0, 5) ?? []
  for (const { uri, cid } of records) {
    const rkey = uri.split('/').pop()
    all[rkey] = [await get(rkey), await get(rkey, cid), await get(rkey, records[0].cid)]
  }
  return all
}

createServer(async (request, response) => {
  const query = new URL(request.url, 'http://localhost').searchParams
  response.end(JSON.stringify(await answers(query.get('service'), query.get('repo'), Number(query.get('limit')))))
}).listen(process.argv[2], '127.0.0.1', () => console.log('ready'))
