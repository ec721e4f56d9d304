package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
	"driftwood.example/driftwood/internal/system/wait"
)

func (s *Service) handleCalls() {
	control.Submit.Handle(s.Net, func(ctx context.Context, pipe *rpc.Pipe[model.Receipt, model.Batch]) error {
		return s.asLeader(ctx, func(ctx context.Context, o *leadership) error { return o.submit(ctx, pipe) })
	})
	probeDirectory.Handle(s.Net, s.probeDirectory)
	probeLookups.Handle(s.Net, s.probeLookups)
	tellTime.Handle(s.Net, s.tellTime)

	serve(s, control.BeginSession, (*leadership).beginSession)
	serve(s, control.CheckTime, (*leadership).checkTime)
	serve(s, control.Assignments, (*leadership).assignments)
	serve(s, control.ReportHosts, (*leadership).reportHosts)
	serve(s, control.Identities, (*leadership).storedIdentities)
	serve(s, control.Lookup, (*leadership).lookup)
	serve(s, control.Dispute, (*leadership).dispute)

	serve(s, control.Accounts, current((*leadership).describeAccounts))
	serve(s, control.Marked, query(s.state.Marked))
	serve(s, control.PackedAccounts, (*leadership).sweptAccounts)
	serve(s, control.HostedDIDs, query(s.state.HostedDIDs))
	serve(s, control.Hosted, query(s.state.Hosted))
	serve(s, control.Conclude, (*leadership).conclude)
	serve(s, control.Unsure, query(func(*string) (model.Search, error) { return *model.FruitlessSearch(), nil }))
	serve(s, control.Fetching, (*leadership).fetching)
	serve(s, control.NoteListed, (*leadership).noteListed)
	serveCommand(s, control.Suspect, func(r *control.Suspicion) *state.Command { return &state.Command{Suspect: r} })
	serve(s, control.Compared, (*leadership).noteCompared)

	s.handleDebtCalls()
	s.handleKeepingCalls()
	s.handleTaskCalls()
	control.HandleOrder(s.Net, whileLeading(s, &s.replayer, (*leadership).readOrder))
	serve(s, control.ConfirmBounds, current((*leadership).confirmBounds))
	serveCommand(s, control.NoteQuiet, func(spans *[]model.QuietSpan) *state.Command { return &state.Command{Quiet: *spans} })
	serveCommand(s, control.NoteVisits, func(spans *[]model.QuietSpan) *state.Command {
		return &state.Command{Quiet: s.state.Quiet.Fitting(*spans)}
	})
	serve(s, control.QuietThrough, current(query(func(asked *model.QuietSpan) (model.Seq, error) {
		return s.state.Quiet.Through(asked.Filter, asked.From), nil
	})))

	serve(s, control.Admissible, query(func(name *string) (control.None, error) { return control.None{}, s.state.Admissible(*name) }))
	serve(s, control.CrawlHosts, (*leadership).crawl)
	serve(s, control.ImportSettings, (*leadership).importSettings)
	serve(s, control.TakeDownHost, (*leadership).takeDownHost)
	serve(s, control.DropThrough, (*leadership).dropThrough)
	serve(s, control.GetHost, current((*leadership).getHost))
	serve(s, control.ListHosts, current((*leadership).listHosts))
	serve(s, control.ListAccounts, current(query(s.state.ListAccounts)))
	serve(s, control.ListTakedowns, current(query(s.state.Takedowns)))
	serve(s, control.GetPolicy, current(query(func(*control.None) (control.Policy, error) { return s.state.Policy(), nil })))
	serve(s, control.GetStatus, (*leadership).status)
	serve(s, control.Drain, (*leadership).drain)
	serve(s, control.Remove, (*leadership).remove)
	serve(s, control.Moderate, (*leadership).moderate)
}

func (o *leadership) beginSession(ctx context.Context, node *model.NodeID) (*model.Session, error) {
	if err := o.awaitClock(ctx); err != nil {
		return nil, err
	}
	// Until the first voters are seated, a seq would rest on one disk.
	err := o.await(ctx, func(s *state.Summary) bool {
		n, member := s.View.Node(*node)
		return s.Formed && member && !n.Down
	})
	if err != nil {
		return nil, err
	}
	result, err := o.commit(ctx, &state.Command{BeginSession: node})
	if err != nil {
		return nil, err
	}
	return &result.Session, nil
}

// dormantPause spreads the dormant hosts over the seconds after a failover.
const dormantPause = 50 * time.Millisecond

func (o *leadership) assignments(ctx context.Context, r *control.AssignmentsRequest) (*control.AssignmentsReply, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if r.Since != 0 && r.Page != 0 {
		wait.Sleep(ctx, dormantPause)
	}
	for {
		seen := o.state.Summary()
		reply, err := o.state.Assignments(r)
		if err != nil || r.Since == 0 || len(reply.Hosts)+len(reply.Gone) > 0 {
			return reply, err
		}
		select {
		case <-seen.HostsOutdated:
		case <-ctx.Done():
			return reply, nil
		}
	}
}

func (o *leadership) conclude(ctx context.Context, f *model.Finding) (*model.Account, error) {
	if err := o.confirm(ctx, f); err != nil {
		return nil, err
	}
	result, err := o.commit(ctx, &state.Command{Finding: f})
	for err == nil && result.More > 0 { // also if the caller hangs up
		wait.Sleep(o.ctx, o.pressure.pauseAfter(result.More))
		result, err = o.commit(o.ctx, &state.Command{Finding: f})
	}
	if err != nil {
		return nil, err
	}
	return &result.Account, nil
}

func (o *leadership) confirmBounds(context.Context, *control.None) (*control.Bounds, error) {
	bounds := o.upkeep.Offered(o.state.Summary().Bounds)
	unshown, err := o.state.UnshownAt(bounds.Trimmed)
	bounds.Unshown, bounds.Provisional = unshown, o.onlyReplays
	return &bounds, err
}

// ofUpkeep answers a call with a method of the leader's Upkeep.
func ofUpkeep[Q, A any](method func(*upkeep.Leader, context.Context, *Q) (*A, error)) func(*leadership, context.Context, *Q) (*A, error) {
	return func(o *leadership, ctx context.Context, request *Q) (*A, error) {
		return method(o.upkeep, ctx, request)
	}
}

func (s *Service) handleTaskCalls() {
	serve(s, control.OpenExtent, ofUpkeep((*upkeep.Leader).OpenExtent))
	// The store deletes what the plan leaves out, so a deposed leader must not answer.
	serve(s, control.PlanStore, current(ofUpkeep((*upkeep.Leader).PlanStore)))
	serve(s, control.NextRewrite, ofUpkeep((*upkeep.Leader).NextRewrite))
	serve(s, control.ListSegments, ofUpkeep((*upkeep.Leader).ListSegments))
	serve(s, control.NextErasure, ofUpkeep((*upkeep.Leader).NextErasure))
	serve(s, control.NextArchiving, ofUpkeep((*upkeep.Leader).NextArchiving))
	serve(s, control.BeginUpload, ofUpkeep((*upkeep.Leader).BeginUpload))
	serve(s, control.FinishTask, ofUpkeep((*upkeep.Leader).FinishTask))
	serve(s, control.OfferOrphans, current(ofUpkeep((*upkeep.Leader).OfferOrphans)))
	serve(s, control.Garbage, current(query(func(objects *[]model.Segment) ([]model.Segment, error) { return s.state.Garbage(*objects), nil })))
	serve(s, control.ArchiveWitnesses, ofUpkeep((*upkeep.Leader).ArchiveWitnesses))
	serve(s, control.SeeLease, current(ofUpkeep((*upkeep.Leader).SeeLease)))
	serve(s, control.SeeMove, ofUpkeep((*upkeep.Leader).SeeMove))
	serve(s, control.AdoptArchive, func(o *leadership, _ context.Context, none *control.None) (*control.None, error) {
		return none, o.upkeep.Adopt(func(_ *model.View, first model.Seq) *model.History { return drawHistory(first) })
	})
	serve(s, control.AbsentFromArchive, current(ofUpkeep((*upkeep.Leader).AbsentFromArchive)))
	serve(s, control.UnreadableInArchive, ofUpkeep((*upkeep.Leader).UnreadableInArchive))
	serve(s, control.NextUnknown, ofUpkeep((*upkeep.Leader).NextUnknown))
	serve(s, control.ReissueUnknown, ofUpkeep((*upkeep.Leader).ReissueUnknown))
	serve(s, control.ListRulings, (*leadership).listRulings)
	serve(s, control.AwaitRulings, current((*leadership).awaitRulings))
	serve(s, control.OfferRulings, (*leadership).offerRulings)
	serve(s, control.ListQuestions, current((*leadership).listQuestions))
	serve(s, control.AnswerQuestion, current((*leadership).answerQuestion))
	serve(s, control.FilesKnown, current(ofUpkeep((*upkeep.Leader).FilesKnown)))
	serve(s, control.GiveUp, ofUpkeep((*upkeep.Leader).GiveUp))
	serve(s, control.Redact, (*leadership).redact)
	serve(s, control.UnreadStrays, query(func(did *string) (control.Doubts, error) { return s.state.Strays(*did), nil }))
	serve(s, control.ListRedactions, query(func(after *uint64) ([]model.Redaction, error) { return s.state.Redactions(*after) }))
}
