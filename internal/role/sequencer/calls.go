package sequencer

import (
	"context"
	"errors"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/billing"
	"driftwood.example/driftwood/internal/role/sequencer/crawling"
	"driftwood.example/driftwood/internal/role/sequencer/identities"
	"driftwood.example/driftwood/internal/role/sequencer/keeping"
	"driftwood.example/driftwood/internal/role/sequencer/members"
	"driftwood.example/driftwood/internal/role/sequencer/moderation"
	"driftwood.example/driftwood/internal/role/sequencer/starting"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
	"driftwood.example/driftwood/internal/role/sequencer/timekeeper"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

func (s *Service) handleCalls() {
	s.handleOrderingCalls()
	s.handleReplayCalls()
	s.handleAccountCalls()
	s.handleHostCalls()
	s.handleOperatorCalls()
	s.handleWindowCalls()
	s.handleKeepingCalls()
	s.handleBackupCalls()
	s.handleBillingCalls()
}

func (s *Service) handleBillingCalls() {
	d := leadersDesk(s, func(o *leadership) *billing.Leader { return o.billing })
	serve(d, control.ReportUsage, (*billing.Leader).Report)
	serve(d, control.GetUsage, (*billing.Leader).Usage)
}

func (s *Service) handleOrderingCalls() {
	d := s.mainDesk()
	control.Submit.Handle(s.Net, func(ctx context.Context, pipe *rpc.Pipe[model.Receipt, model.Batch]) error {
		return d.run(ctx, func(ctx context.Context, o *leadership) error { return o.submit(ctx, pipe) })
	})
	serve(d, control.BeginSession, (*leadership).beginSession)
	serveCommand(d, control.NoteQuiet, func(spans *[]model.QuietSpan) *state.Command { return &state.Command{Quiet: *spans} })
	serveCommand(d, control.NoteVisits, func(spans *[]model.QuietSpan) *state.Command {
		return &state.Command{Quiet: s.state.Quiet.Fitting(*spans)}
	})
	s.outside().Handle(s.Net)
	serve(leadersDesk(s, func(o *leadership) *timekeeper.Leader { return o.clock }), control.CheckTime, (*timekeeper.Leader).CheckTime)
}

// handleReplayCalls has those that an edge needs.
func (s *Service) handleReplayCalls() {
	d := s.replaysDesk()
	control.HandleOrder(s.Net, handler(d, (*replays).readOrder))
	serve(d.current(), control.ConfirmBounds, (*replays).confirmBounds)
	serve(d.current(), control.RenewFollowers, (*replays).renewFollowers)
	serve(d.current(), control.ListFollowers, (*replays).listFollowers)
	serveQuery(d.current(), control.QuietThrough, func(asked *model.QuietSpan) (model.Seq, error) {
		return s.state.Quiet.Through(asked.Filter, asked.From), nil
	})
	serveQuery(d.current(), control.ListGrants, func(*control.None) (control.GrantList, error) { return s.state.Grants.List(), nil })
	serveQuery(d, control.ListRedactions, func(after *uint64) ([]model.Redaction, error) { return s.state.Redactions(*after) })
	serve(d.current(), control.Accounts, func(r *replays, ctx context.Context, dids *[]string) (*[]model.Account, error) {
		return r.accounts(ctx, dids)
	})
	serve(d, control.ListSegments, func(r *replays, ctx context.Context, request *model.Seq) (*control.SegmentList, error) {
		return r.upkeep.ListSegments(ctx, request)
	})
}

func (s *Service) handleAccountCalls() {
	ids := leadersDesk(s, func(o *leadership) *identities.Leader { return o.identities })
	serve(ids, control.Identities, (*identities.Leader).Stored)
	serve(ids, control.Lookup, (*identities.Leader).Lookup)
	serve(ids, control.LookupFor, (*identities.Leader).LookupFor)
	serve(ids, control.SpareLookup, (*identities.Leader).SpareLookup)
	serve(ids, control.ExportIdentities, (*identities.Leader).ExportIdentities)
	serve(ids, control.BeginImport, (*identities.Leader).BeginImport)
	serve(ids, control.LoadIdentities, (*identities.Leader).LoadIdentities)
	serve(ids, control.Dispute, (*identities.Leader).Dispute)
	identities.HandleProbes(s.Net, s.Directory)

	d := s.mainDesk()
	serveQuery(d, control.Marked, s.state.Marked)
	serve(d, control.PackedAccounts, (*leadership).sweptAccounts)
	serveQuery(d, control.HostedDIDs, s.state.HostedDIDs)
	serveQuery(d, control.Hosted, s.state.Hosted)
	serveQuery(d, control.Shelf, s.state.Shelf)
	serve(d, control.Conclude, (*leadership).conclude)
	serve(d, control.NoteListed, (*leadership).noteListed)
	serveCommand(d, control.Suspect, func(r *control.Suspicion) *state.Command { return &state.Command{Suspect: r} })
	serve(d, control.Compared, (*leadership).noteCompared)
	serveQuery(d, control.UnreadForeign, func(did *string) (control.Mismatches, error) { return s.state.Foreign(*did), nil })
	serveQuery(d.current(), control.ListAccounts, s.state.ListAccounts)
}

func (s *Service) handleHostCalls() {
	d := leadersDesk(s, func(o *leadership) *crawling.Leader { return o.hosts })
	serve(d, control.Assignments, (*crawling.Leader).Assignments)
	serve(d, control.ReportHosts, (*crawling.Leader).ReportHosts)
	serve(d, control.ShareExports, (*crawling.Leader).ShareExports)
	serve(d, control.Fetching, (*crawling.Leader).Fetching)
	serveQuery(d, control.Admissible, func(name *string) (control.None, error) { return control.None{}, s.state.Admissible(*name) })
	serve(d, control.CrawlHosts, (*crawling.Leader).Crawl)
	serve(d, control.ImportSettings, (*crawling.Leader).ImportSettings)
	serve(d.current(), control.GetHost, (*crawling.Leader).GetHost)
	serve(d.current(), control.ListHosts, (*crawling.Leader).ListHosts)
}

func (s *Service) handleOperatorCalls() {
	serve(s.mainDesk(), control.GetStatus, (*leadership).status)
	serve(s.mainDesk(), control.AdmitCursors, func(o *leadership, ctx context.Context, none *control.None) (*control.None, error) {
		return none, o.start.AdmitCursors(ctx)
	})
	nodes := leadersDesk(s, func(o *leadership) *members.Leader { return o.members })
	serve(nodes, control.Drain, (*members.Leader).Drain)
	serve(nodes, control.Remove, (*members.Leader).Remove)

	d := leadersDesk(s, func(o *leadership) *moderation.Leader { return o.moderation })
	serve(d, control.Moderate, (*moderation.Leader).Moderate)
	serve(d, control.TakeDownHost, (*moderation.Leader).TakeDownHost)
	serve(d, control.DropThrough, (*moderation.Leader).DropThrough)
	serve(d, control.SetGrant, (*moderation.Leader).SetGrant)
	serve(d, control.RevokeGrant, (*moderation.Leader).RevokeGrant)
	serve(d, control.Redact, (*moderation.Leader).Redact)
	serveQuery(d.current(), control.ListTakedowns, s.state.Takedowns)
	serveQuery(d.current(), control.GetPolicy, func(*control.None) (control.Policy, error) { return s.state.Policy(), nil })
	serve(d, control.RecordAct, (*moderation.Leader).RecordAct)
	serveQuery(d.current(), control.ListActs, s.state.Acts)
	serve(d, control.ListRulings, (*moderation.Leader).ListRulings)
	serve(d.current(), control.AwaitRulings, (*moderation.Leader).AwaitRulings)
	serve(d, control.OfferRulings, (*moderation.Leader).OfferRulings)
	serve(s.questionsDesk().current(), control.ListQuestions, (*starting.Leader).ListQuestions)
	serve(s.questionsDesk().current(), control.AnswerQuestion, (*starting.Leader).AnswerQuestion)
}

func (s *Service) handleWindowCalls() {
	d := leadersDesk(s, func(o *leadership) *upkeep.Leader { return o.upkeep })
	serve(d, control.OpenExtent, (*upkeep.Leader).OpenExtent)
	// The store deletes what the plan leaves out, so a deposed leader must not answer.
	serve(d.currentByBeat(), control.PlanStore, (*upkeep.Leader).PlanStore)
	serve(d, control.NextRewrite, (*upkeep.Leader).NextRewrite)
	serve(d, control.NextErasure, (*upkeep.Leader).NextErasure)
	serve(d, control.NextArchiving, (*upkeep.Leader).NextArchiving)
	serve(d, control.BeginUpload, (*upkeep.Leader).BeginUpload)
	serve(d, control.FinishTask, (*upkeep.Leader).FinishTask)
	serve(d.current(), control.OfferOrphans, (*upkeep.Leader).OfferOrphans)
	serveQuery(d.current(), control.Garbage, func(objects *[]model.Segment) ([]model.Segment, error) { return s.state.Garbage(*objects), nil })
	serve(d, control.ArchiveWitnesses, (*upkeep.Leader).ArchiveWitnesses)
	serve(s.mainDesk().current(), control.SeeLease, func(o *leadership, ctx context.Context, lease *model.Lease) (*bool, error) {
		if o.start.ArchiveUnread() {
			return nil, errors.New("the leader has restarted, and has yet to read the lease itself")
		}
		return o.upkeep.SeeLease(ctx, lease)
	})
	serve(d, control.SeeMove, (*upkeep.Leader).SeeMove)
	serve(d, control.AdoptArchive, func(l *upkeep.Leader, _ context.Context, none *control.None) (*control.None, error) {
		return none, l.Adopt(func(_ *model.View, first model.Seq) *model.History { return starting.DrawHistory(first) })
	})
	serve(d.current(), control.AbsentFromArchive, (*upkeep.Leader).AbsentFromArchive)
	serve(d, control.UnreadableInArchive, (*upkeep.Leader).UnreadableInArchive)
	serve(d, control.NextUnknown, (*upkeep.Leader).NextUnknown)
	serve(d, control.ReissueUnknown, (*upkeep.Leader).ReissueUnknown)
	serve(d.current(), control.FilesKnown, (*upkeep.Leader).FilesKnown)
	serve(d, control.GiveUp, (*upkeep.Leader).GiveUp)
	serve(d, control.MissKept, (*upkeep.Leader).MissKept)
	serve(d, control.ListStandIns, (*upkeep.Leader).ListStandIns)
}

func (s *Service) handleKeepingCalls() {
	d := leadersDesk(s, func(o *leadership) *keeping.Leader { return o.keeping })
	serve(d, control.ListKept, (*keeping.Leader).List)
	serve(d, control.Debts, (*keeping.Leader).Debts)
	serve(d.current(), control.KeptStatuses, (*keeping.Leader).KeptStatuses)
	serve(d, control.Debtors, (*keeping.Leader).Debtors)
	serve(d, control.BeginKept, (*keeping.Leader).Begin)
	serve(d, control.SealKept, (*keeping.Leader).Seal)
	serveCommand(s.mainDesk(), control.ChangeKept, func(c *control.KeptChange) *state.Command {
		return &state.Command{Keep: &storage.KeepCommand{Change: c}}
	})
	serve(d.current(), control.ListImports, (*keeping.Leader).ListImports)
	serve(d.current(), control.PendingImports, (*keeping.Leader).PendingImports)
	serveQuery(d, control.FindReader, func(did *string) (control.HostReader, error) {
		accounts, err := s.state.Accounts([]string{*did})
		host, _ := s.state.Host(accounts[0].Identity.Host)
		return control.HostReader{Host: host.ID, Node: host.Node}, err
	})
	serveQuery(d.current(), control.ListOwed, func(page *control.Page) (owed control.OwedPage, err error) {
		owed.Accounts = s.state.SumHosts().Accounts
		owed.DIDs, err = s.state.AllDebtors(page)
		return owed, err
	})
	serveQuery(d.current(), control.ListUnkept, func(page *control.Page) (unkept control.OwedPage, err error) {
		unkept.DIDs, err = s.state.ListUnkept(page)
		return unkept, err
	})
	serveQuery(d, control.ListUnlisted, func(after *model.HostID) (page []model.Host, _ error) {
		for h := range s.state.UnlistedHosts(*after) {
			if page = append(page, h); len(page) == control.MaxPage {
				break
			}
		}
		return page, nil
	})
}
