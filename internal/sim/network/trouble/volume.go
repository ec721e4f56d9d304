package trouble

import (
	"cmp"
	"math"
	"time"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/record"
)

// The defaults of the misbehaviours that are a matter of size.
const (
	floodRate       = 1000
	importRate      = 5000
	importRecords   = 20_000
	hugeRepoBytes   = 2e9
	hugeRecordBytes = 4000
	maxRecordBytes  = 1e6
	maxOps          = 200
)

var volumeScripts = map[string]script{
	"flood/forgeries":      {target: layout.WholeHost, play: floodForgeries},
	"flood/unknown_dids":   {target: layout.WholeHost, play: floodUnknownDIDs},
	"flood/crawl_requests": {target: layout.Host, play: struck(func(a *actor) { a.sleep(a.For) }), offer: floodCrawlRequests},
	"import/records":       {target: layout.Account, play: struck(func(a *actor) { importRepo(a, 1) })},
	"import/batches":       {target: layout.Account, play: struck(func(a *actor) { importRepo(a, maxOps) })},
	"huge_repo/gap":        {target: layout.Account, resync: true, prepare: buildHugeRepo, play: struck(busyGap)},
}

func floodForgeries(a *actor) {
	a.awaitStrike()
	a.repeat(cmp.Or(a.Rate, floodRate), a.For, func() { a.forge(forgeKey) })
}

// floodUnknownDIDs leaves its commits out of the ledger: a checker knows them by that.
func floodUnknownDIDs(a *actor) {
	// Counting down from the top keeps clear of the network's own accounts.
	stranger := math.MaxUint32 - a.Host<<20%(1<<31)
	a.awaitStrike()
	a.repeat(cmp.Or(a.Rate, floodRate), a.For, func() {
		a.edit(func(s *accounts.Session) { s.Stranger(stranger).Commit(a.write(0)) })
		stranger--
	})
}

// floodCrawlRequests offers one host again and again. It waits for each answer, so a slow relay gets fewer.
func floodCrawlRequests(a *actor) {
	end := time.Now().Add(a.For)
	a.repeat(cmp.Or(a.Rate, floodRate), a.For, func() {
		if time.Now().Before(end) {
			a.offerInVain(a.hostName())
		}
	})
}

func importRepo(a *actor, perCommit int) {
	left, rate := cmp.Or(a.Records, importRecords), cmp.Or(a.Rate, importRate)
	length := time.Duration(float64(left+perCommit) / rate * float64(time.Second))
	a.repeat(rate/float64(perCommit), length, func() {
		if left > 0 {
			w := a.write(record.Must)
			w.Shape = repo.Shape{Ops: min(left, perCommit)}
			left -= w.Ops
			a.commit(w)
		}
	})
}

// buildHugeRepo keeps about a hundred bytes for each record. The records' own bytes are made again by each export.
func buildHugeRepo(a *actor) {
	size := int(cmp.Or(a.Size, hugeRepoBytes))
	records := max(cmp.Or(a.Records, size/hugeRecordBytes), size/maxRecordBytes+1)
	template := repo.NewTemplate(uint64(a.Account), records, size/records)
	a.edit(func(s *accounts.Session) { s.Repo = repo.New(s.DID, s.Key, template) })
}
