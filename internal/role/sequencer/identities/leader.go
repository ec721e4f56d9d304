// Package identities is the leader's care of who an account is: it follows the directory's change feed, looks DIDs up,
// and holds batches and findings at the fence until the directory has been heard. The state judges claims by what it commits.
package identities

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
)

// Config is what the job needs beside the term.
type Config struct {
	Directory *directory.Client
	// These four are as in sequencer.Config.
	DirectoryLag                  time.Duration
	FlowInOutage, MirrorDirectory bool
	LatestCommit                  func(ctx context.Context, host, did string) (tid.TID, cid.CID, error)
	LookupsMade                   prometheus.Counter
}

// Leader puts what the directory says into the log, in an order that never
// lets an older answer replace a newer one. It is safe for concurrent use.
type Leader struct {
	*leading.Term
	Config
	Gate *Gate

	requests singleflight.Group
	// Events speak against the contested identities, and the directory may have lost the unsure ones.
	contested, unsure, expired *secondLooks
	unsureAsked                *rate.Limiter // anyone can ask about those
	rechecks                   rechecks
	leads                      leads
	lookupProblem              atomic.Pointer[string]
	soleOutlet                 atomic.Bool

	mu          sync.Mutex
	mirror      mirror
	unapplied   map[string]*directory.Change // the feed's last word, until the state has it
	lookups     map[string]*lookup           // those that are running
	foreseen    *simplelru.LRU[string, foreseen]
	auditLogs   *simplelru.LRU[string, *audit]
	unread      []string                          // audit logs
	silentSites *simplelru.LRU[string, time.Time] // since when each lookup of a did:web has failed
	overruled   []string                          // a lookup has replaced the feed's word on them

	covered time.Time // owned by the feed's goroutine
}

// Start begins to follow the change feed. The caller runs the Gate and the Duties.
func Start(term *leading.Term, config Config) *Leader {
	ids := &Leader{Term: term, Config: config, unapplied: map[string]*directory.Change{}, lookups: map[string]*lookup{}}
	ids.foreseen, _ = simplelru.NewLRU[string, foreseen](mostForeseen, nil) // fails only for a size below 1
	ids.auditLogs, _ = simplelru.NewLRU[string, *audit](mostAuditLogs, nil)
	ids.contested, ids.unsure = newSecondLooks(removalDelay, removalRest), newSecondLooks(0, usualCaching)
	ids.expired = newSecondLooks(0, renewalTime/2)
	ids.unsureAsked = rate.NewLimiter(rate.Every(auditInterval/unsureTogether), 10*unsureTogether)
	ids.rechecks.pace = rate.NewLimiter(rate.Every(recheckGap), 1)
	ids.silentSites, _ = simplelru.NewLRU[string, time.Time](mostSilentSites, nil)
	ids.mirror = newMirror(term.State.Summary())
	ids.Gate = newGate(ids)
	return ids
}

// Duties lists what the job does unasked. Calls that they start are added to calls.
func (ids *Leader) Duties(calls *sync.WaitGroup) []leading.Duty {
	return []leading.Duty{
		leading.Every(leadInterval, leading.OneIn(10, ids.findLeads), ids.followLeads(calls), ids.followShelvedLeads(calls)),
		// Each of these waits for the directory.
		leading.Every(auditInterval, ids.readAuditLog),
		leading.Every(auditInterval, ids.checkContested),
		leading.Every(auditInterval, ids.lookUpSpare(ids.unsure, unsureTogether)),
		leading.Every(auditInterval, ids.lookUpSpare(ids.expired, renewedTogether)),
		leading.Every(leading.TickInterval, ids.lookUpOverruled()),
		leading.Every(importInterval, ids.importDirectory),
		leading.Every(outletInterval, ids.checkOutlets),
	}
}

// Screen marks the claims of a batch that has passed the gate: those that nothing vouches for, and refusals from former hosts.
// The watermark is the last that ingest had heard when it judged them.
func (ids *Leader) Screen(batch *model.Batch, arrived time.Time, watermark int64) error {
	batch.Disputed = ids.Gate.disputed(batch.Claims, arrived)
	batch.Former = ids.clearStrangers(batch.Claims)
	return ids.disputeDistrusted(batch, watermark)
}
