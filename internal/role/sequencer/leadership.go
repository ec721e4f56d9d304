package sequencer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/followers"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/window"
	"driftwood.example/driftwood/internal/role/sequencer/billing"
	"driftwood.example/driftwood/internal/role/sequencer/crawling"
	"driftwood.example/driftwood/internal/role/sequencer/identities"
	"driftwood.example/driftwood/internal/role/sequencer/keeping"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/members"
	"driftwood.example/driftwood/internal/role/sequencer/moderation"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/starting"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/timekeeper"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

// leadership is the jobs of one term, and the ordering of batches that they serve. All that it holds is lost with the term.
type leadership struct {
	*leading.Term
	clock      *timekeeper.Leader
	start      *starting.Leader
	members    *members.Leader
	identities *identities.Leader
	hosts      *crawling.Leader
	moderation *moderation.Leader
	upkeep     *upkeep.Leader
	keeping    *keeping.Leader
	billing    *billing.Leader
	replays    *replays
	backups    *backups

	beats        *beats
	metrics      *metrics
	listing      sync.Mutex // held while a page of a host's list is on its way through the log
	listingPace  listingPace
	listed       atomic.Int64 // accounts that sweeps have told of
	bulletin     atomic.Pointer[bulletin]
	recentStatus recentStatus
	pressure     pressure
	releases     *releaseLine
}

// lead returns once the term is over, or must begin again.
func (s *Service) lead(ctx context.Context, elected *consensus.Term) (again bool) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer context.AfterFunc(elected.Context(), end)()
	var tasks sync.WaitGroup
	o := s.newLeadership(s.newTerm(ctx, elected))
	vouched := o.start.RollCall()
	o.clock.Start(&tasks, vouched)
	if o.start.Resume(vouched) != nil {
		end()
		tasks.Wait()
		return false
	}
	s.addServingJobs(o)
	_ = o.measurePressure() // it never fails, and no heartbeat reply may go out without it
	duties := o.duties(&tasks)
	s.Log.Info("leading", "term", elected.Number())
	s.leadership.Store(o)

	tasks.Go(o.identities.Gate.Run)
	o.members.WatchNeeds(&tasks, o.identities.Needs())
	for _, duty := range duties {
		tasks.Go(func() { o.Perform(duty) })
	}
	again = o.start.WatchArchive()
	if again {
		end()
	}
	tasks.Wait()
	s.leadership.Store(nil)
	o.AwaitCalls()
	s.Log.Info("no longer leading", "term", elected.Number())
	return again
}

func (s *Service) newTerm(ctx context.Context, elected *consensus.Term) *leading.Term {
	return &leading.Term{
		Ctx: ctx, Raft: elected, Self: s.Self, State: s.state, Voters: func() []consensus.Member { return s.raft.Status().Voters },
		Contacts: s.contacts, Net: s.Net, Control: s.Control, Holds: s.Holds, Log: s.Log, Dated: make(chan struct{}),
	}
}

// newLeadership has the jobs that a start needs. No call reaches it before it has the rest.
func (s *Service) newLeadership(term *leading.Term) *leadership {
	o := &leadership{Term: term, metrics: s.metrics, clock: &timekeeper.Leader{Term: term, Outside: s.outside()}}
	o.members = &members.Leader{Term: term, RepairAfter: s.RepairAfter, Census: func() []control.NodeStatus { return o.countStatus(nil).Nodes }}
	o.start = &starting.Leader{Term: term, Config: starting.Config{
		Cluster: s.Cluster, Peers: s.Peers, LostPeers: s.LostPeers, Founders: s.Founders, FirstSeq: s.FirstSeq, NewestHistory: s.NewestHistory,
		RoughTime: s.RoughTime, Upgrade: o.members.Upgrade, Asking: &s.asking,
		ServeReplays: func(ctx context.Context) { s.serveOnlyReplays(s.newTerm(ctx, term.Raft)) },
	}}
	return o
}

func (s *Service) addServingJobs(o *leadership) {
	o.identities = identities.Start(o.Term, identities.Config{
		Directory: s.Directory, DirectoryLag: s.DirectoryLag, FlowInOutage: s.FlowInOutage, MirrorDirectory: s.MirrorDirectory,
		LatestCommit: s.LatestCommit, LookupsMade: s.metrics.lookups,
	})
	o.hosts = crawling.New(o.Term, crawling.Config{
		DescribeHost: s.DescribeHost, ListOthersHosts: s.ListOthersHosts, AllowPrivate: s.AllowPrivate, NoteTraffic: o.pressure.noteTraffic,
		Halted: func() bool { _, halted := o.identities.Gate.Problem(); return halted },
	})
	o.moderation = &moderation.Leader{Term: o.Term, Lookup: o.identities.Lookup}
	o.upkeep = s.newUpkeep(o.Term)
	o.upkeep.Commit = func(c *state.Command) (*state.Result, error) { return o.Commit(o.Ctx, c) }
	o.upkeep.Conclude = func(f *model.Finding) error { _, err := o.conclude(o.Ctx, f); return err }
	o.upkeep.Stores = o.stores
	o.keeping = &keeping.Leader{Term: o.Term, Upkeep: o.upkeep, Stay: o.stay, Listed: &o.listed}
	o.billing = billing.New(o.Term)
	o.replays = &replays{Term: o.Term, upkeep: o.upkeep, accounts: o.identities.DescribeAccounts, followers: followers.NewRegister(time.Now())}
	o.backups = &backups{Term: o.Term, every: s.BackupEvery, rewriteAfter: s.RewriteAfter}
	o.beats = &beats{o: o, first: time.Now()}
	o.releases = newReleaseLine()
	o.BarrierWithBeat = o.barrierWithBeat
}

// newUpkeep gives one that can change nothing.
func (s *Service) newUpkeep(term *leading.Term) *upkeep.Leader {
	return &upkeep.Leader{
		Commit:   func(*state.Command) (*state.Result, error) { return nil, control.ErrNotLeader },
		Conclude: func(*model.Finding) error { return control.ErrNotLeader },
		Stores:   func() plan.Stores { return plan.NewStores(s.state.Summary().View, term.Roll(), s.RepairAfter) },
		Self:     s.Self.ID, State: s.state, Vitals: s.contacts.Vitals, Retention: term.Retention, Now: time.Now,
		ReadChunk: chunkReader(term), Records: records{term, extent.NewUpkeepReader(s.Net, s.Control)}, RewriteAfter: s.RewriteAfter, Log: s.Log,
	}
}

func (o *leadership) stores() plan.Stores {
	stores := plan.NewStores(o.State.Summary().View, o.Roll(), o.members.RepairAfter)
	if o.crowded() && o.beats.slowed() {
		stores.Spared = o.Self.ID
	}
	return stores
}

// duties lists all that a leader does unasked. Calls that they start are added to calls.
func (o *leadership) duties(calls *sync.WaitGroup) []leading.Duty {
	moves, pulse := o.hosts.NewMoves(), new(window.Pulse)
	return slices.Concat(o.identities.Duties(calls), o.hosts.Duties(calls, o.recordDiskUse), o.keeping.Duties(), []leading.Duty{
		// The nodes, and who does what.
		o.Watch(func() error { return o.members.WatchNodes(moves.Begin) }, moves.Settle),
		leading.Every(members.VoterInterval, o.members.SeatVoters(), o.members.Upgrade, o.start.NameHistory),
		// What the nodes are told.
		o.keepBulletin(),
		{Interval: func() time.Duration { return pulse.Next(o.State.Summary().Head, time.Now()) }, Tasks: []leading.Task{o.measurePressure}},
		o.Watch(o.releaseListed),
		// The window. The last two wait for stores.
		leading.Every(leading.TickInterval, o.keepTime(), o.watchRetention()),
		leading.Every(leading.TickInterval, o.upkeep.PlaceCopies, o.upkeep.WatchErasure).Later(),
		leading.Every(leading.TickInterval, o.upkeep.Free).Later(),
		leading.Every(leading.TickInterval, o.upkeep.Unpark).Later(),
		o.billing.Duty(),
		// Rulings.
		leading.Every(leading.TickInterval, o.moderation.RestateRulings()).Later(),
		leading.Every(leading.TickInterval, o.start.AskLate()),
	})
}
