// Runs the reference directory and two reference PDSes on loopback.
// Usage: node servers.js DATA_FOLDER RELAY_URL DIRECTORY_PORT PDS_PORT...
import fs from 'node:fs/promises'
import path from 'node:path'
import { Secp256k1Keypair } from '@atproto/crypto'
import { PDS, envToCfg, envToSecrets, scripts } from '@atproto/pds'
import plc from '@did-plc/server'

const [folder, relayUrl, directoryPort, ...pdsPorts] = process.argv.slice(2)

// Left alone, these servers listen on every interface.
function startOnLoopback(server) {
  const listen = server.app.listen.bind(server.app)
  server.app.listen = (port) => listen(port, '127.0.0.1')
  return server.start()
}

async function newSecretKey() {
  return (await Secp256k1Keypair.create({ exportable: true })).export()
}

// What takes a mailbox or a shell on a real PDS.
function addOperatorRoutes({ app, ctx }) {
  const unsent = new Set()
  const sequenceCommit = ctx.sequencer.sequenceCommit.bind(ctx.sequencer)
  ctx.sequencer.sequenceCommit = async (did, commit) => unsent.delete(did) || sequenceCommit(did, commit)
  app
    .post('/operator/xrpc/loseNextCommit', (req, res) => {
      unsent.add(req.query.did)
      res.json({})
    })
    .get('/operator/xrpc/mailedToken', async (req, res) => {
      res.json({ token: await ctx.accountManager.createEmailToken(req.query.did, req.query.purpose) })
    })
    .post('/operator/xrpc/rotateKey', async (req, res) => {
      const { keyLocation } = await ctx.actorStore.getLocation(req.query.did)
      await fs.writeFile(keyLocation, await newSecretKey())
      await scripts['rotate-keys'](ctx, [req.query.did])
      res.json({})
    })
}

async function startPds(port) {
  const dataDirectory = path.join(folder, `pds-${port}`)
  await fs.mkdir(dataDirectory)
  const env = {
    port,
    hostname: 'localhost',
    devMode: true,
    inviteRequired: false,
    didPlcUrl: `http://localhost:${directoryPort}`,
    crawlers: [relayUrl],
    dataDirectory,
    blobstoreDiskLocation: path.join(dataDirectory, 'blobs'),
    jwtSecret: `secret of ${port}`,
    adminPassword: 'admin',
    plcRotationKeyK256PrivateKeyHex: Buffer.from(await newSecretKey()).toString('hex'),
  }
  const config = envToCfg({ ...env, repoBackfillLimitMs: Number(process.env.WINDOW_MS) || undefined })
  config.service.hostname = `localhost:${port}` // so that requestCrawl names the port
  const pds = await PDS.create(config, envToSecrets(env))
  addOperatorRoutes(pds)
  await startOnLoopback(pds)
}

await startOnLoopback(plc.PlcServer.create({ db: plc.Database.mock(), port: Number(directoryPort) }))
await Promise.all(pdsPorts.map(Number).map(startPds))
console.log('servers are ready')
