package repair

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/export"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
	"driftwood.example/driftwood/test/atptest"
)

func TestBusyHost(t *testing.T) { eachKindOfCheck(t, newWorld(t)) }

func TestQuietHost(t *testing.T) {
	w, hourAgo := newWorld(t), time.Now().Add(-time.Hour)
	w.do(func() {
		w.progress.Advanced, w.progress.IdleSince, w.echoes = hourAgo, hourAgo, true
		w.progress.Clock = time.Now().Add(time.Minute) // it has reached every rev, which spares the test a wait
	})
	eachKindOfCheck(t, w)
	w.do(func() { require.NotZero(t, w.calls["redial"]) })
}

func eachKindOfCheck(t *testing.T, w *world) {
	healthy, _ := w.add("healthy", 0)
	lost, _ := w.add("lost", 2)
	rotated, _ := w.add("rotated", 0)
	rotated.RotateKey()
	rotated.Post()
	gone, deleted := w.add("gone", 0)
	delete(w.repos, gone.DID)
	w.repairer.Watch(w.host)

	w.requireEnd(healthy, model.InStep)
	w.requireEnd(lost, model.Resynced)
	w.requireEnd(rotated, model.Resynced)
	w.await(func() bool { return deleted.HostStatus == model.Absent })
	w.do(func() { require.Equal(t, 2, w.calls["getRepo"]) })
}

func TestBacklogIsNotAGap(t *testing.T) {
	hourAgo := time.Now().Add(-time.Hour)
	for name, behind := range map[string]func(*model.StreamProgress){
		"draining":  func(p *model.StreamProgress) { p.Advanced, p.Clock = time.Now().Add(time.Hour), hourAgo },
		"half-open": func(p *model.StreamProgress) { p.Advanced, p.Clock, p.IdleSince = hourAgo, hourAgo, hourAgo },
		"unjudged":  func(p *model.StreamProgress) { p.Read = 500 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			late, account := w.add("late", 1)
			lost, _ := w.add("lost", 1)
			punctual := w.progress
			w.do(func() { behind(&w.progress) })
			w.repairer.Watch(w.host)
			require.Never(t, func() bool {
				job, running := w.repairer.Job(w.host.ID, lost.DID)
				return running && job.Stage != Waiting && job.Stage != Asking
			}, 2*policy.StreamLag, 10*time.Millisecond)
			w.await(func() bool { return w.calls["redial"] > 0 == (name == "half-open") })
			w.do(func() {
				require.Empty(t, w.findings)
				account.Head, w.progress = headOf(late), punctual
			})
			w.requireEnd(late, model.InStep)
			w.requireEnd(lost, model.Resynced)
		})
	}
}

func TestAnExportDoesNotOvertakeTheStream(t *testing.T) {
	w := newWorld(t)
	repo, account := w.add("busy", 1)
	w.methods["getRepo"] = func(out http.ResponseWriter, r *http.Request) {
		repo.Post()
		account.Parked, account.ParkedRev = 1, repo.Head.Rev // as the stream soon has it
		w.answer(out, r)
	}
	w.repairer.Watch(w.host)
	w.await(func() bool { return len(w.findings) > 0 })
	require.Nil(t, w.findings[0].Frame)
}

func TestTroubledExports(t *testing.T) {
	w := newWorld(t)
	const writing = "a write removes a block"
	firstReply := map[string]func(http.ResponseWriter){}
	for name, reply := range map[string]func(out http.ResponseWriter, repo, backup *atptest.Account){
		writing: func(out http.ResponseWriter, repo, _ *atptest.Account) {
			blocks := repo.Blocks(0)
			rootNode := len(blocks) - 2
			_, _ = out.Write(atptest.CAR(repo.Head.Commit, slices.Delete(blocks, rootNode, rootNode+1)...))
			repo.Commit(repo.NewPosts(30)...)
		},
		"breaks off":     func(out http.ResponseWriter, repo, _ *atptest.Account) { _, _ = out.Write(repo.Export(0)[:200]) },
		"stale copy":     func(out http.ResponseWriter, _, backup *atptest.Account) { _, _ = out.Write(backup.Export(0)) },
		"a proxy's page": func(out http.ResponseWriter, _, _ *atptest.Account) { fmt.Fprint(out, "<html>") },
		"rate limited":   func(out http.ResponseWriter, _, _ *atptest.Account) { out.WriteHeader(http.StatusTooManyRequests) },
	} {
		repo, account := w.add(name, 1)
		backup := repo.Fork()
		account.ParkedRev = repo.Post().Head.Rev
		firstReply[repo.DID] = func(out http.ResponseWriter) { reply(out, repo, backup) }
	}
	toppedUp := map[string]bool{}
	w.methods["getRepo"] = func(out http.ResponseWriter, r *http.Request) {
		did := r.FormValue("did")
		if reply := firstReply[did]; reply != nil {
			delete(firstReply, did)
			reply(out)
			return
		}
		toppedUp[did] = toppedUp[did] || r.FormValue("since") != ""
		w.answer(out, r)
	}
	w.repairer.Watch(w.host)
	for _, repo := range w.repos {
		w.requireEnd(repo, model.Resynced)
	}
	require.True(t, toppedUp[atptest.NewAccount(writing).DID])
}

func TestExportWithTheOldKeyWaitsForAWrite(t *testing.T) {
	w := newWorld(t)
	repo, account := w.add("moved", 1)
	repo.RotateKey()
	account.Identity.Key = repo.Key
	w.repairer.Watch(w.host)
	require.Eventually(t, func() bool {
		jobs := w.repairer.Jobs()
		return len(jobs) == 1 && jobs[0].Stage == Postponed && strings.Contains(jobs[0].LastError, "not signed with")
	}, time.Minute, time.Millisecond)
	w.do(func() {
		require.Equal(t, 1, w.calls["getRepo"])
		repo.Post()
	})
	w.requireEnd(repo, model.Resynced)
}

func TestStuckAccountsDoNotStarveTheRest(t *testing.T) {
	w := newWorld(t)
	for i := range 3 * w.repairer.limits.hostJobs {
		did := fmt.Sprint("did:plc:0stuck", i)
		w.accounts[did] = &model.Account{DID: did, Identity: model.Identity{Host: w.host.Name}, Mark: 1}
	}
	last, _ := w.add("last", 0)
	w.methods["getRepoStatus"] = http.NotFound
	w.methods["getLatestCommit"] = func(out http.ResponseWriter, r *http.Request) {
		if r.FormValue("did") != last.DID {
			out.WriteHeader(http.StatusInternalServerError)
			return
		}
		w.answer(out, r)
	}
	w.repairer.Watch(w.host)
	w.requireEnd(last, model.InStep)

	w.repairer.Forget(w.host.ID)
	require.Empty(t, w.repairer.Jobs())
	require.Eventually(t, func() bool { return w.repairer.jobSlots.TryAcquire(int64(w.repairer.limits.nodeJobs)) }, time.Minute, time.Millisecond)
}

func TestOfflineHostIsAskedNothing(t *testing.T) {
	w := newWorld(t)
	repo, _ := w.add("alice", 0)
	w.do(func() { w.progress.Connected = false })
	w.repairer.Watch(w.host)
	w.await(func() bool { return w.looks >= 3 }) // the host's marks have had their turn, and another
	w.do(func() {
		require.Zero(t, w.markedPages)
		require.Empty(t, w.calls)
		w.progress.Connected = true
	})
	w.requireEnd(repo, model.InStep)
}

func TestNewEpochFindsLostCommits(t *testing.T) {
	w := newWorld(t)
	_, healthy := w.add("healthy", 0)
	_, behind := w.add("behind", 1)
	_, unknown := w.add("unknown", 0)
	healthy.Mark, behind.Mark, *unknown = 0, 0, model.Account{DID: unknown.DID}
	w.host.Marked = 0
	w.repairer.Watch(w.host)
	w.do(func() { w.progress.Epoch = 3 })
	w.await(func() bool { return w.compared == 3 })
	require.Equal(t, []uint64{0, 1, 1}, []uint64{healthy.Mark, behind.Mark, unknown.Mark})
	require.True(t, unknown.Identity.Exists())
}

func TestNewEpochFindsAccountsThatTheHostNoLongerLists(t *testing.T) {
	w := newWorld(t)
	_, listed := w.add("listed", 0)
	_, gone := w.add("gone", 0)
	_, deleted := w.add("deleted", 0)
	listed.Mark, gone.Mark, deleted.Mark, deleted.HostStatus = 0, 0, 0, model.Deleted
	delete(w.repos, gone.DID)
	delete(w.repos, deleted.DID)
	w.host.Marked = 0
	w.repairer.Watch(w.host)
	w.do(func() { w.progress.Epoch = 1 })
	w.await(func() bool { return w.compared == 1 })
	require.Equal(t, []uint64{0, 1, 0}, []uint64{listed.Mark, gone.Mark, deleted.Mark})
}

func TestGateHonoursRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGate(1), time.Now()
		require.Error(t, g.pass(t.Context(), firstTry, func() error { return &outbound.StatusError{Status: 429, RetryAfter: 5 * time.Minute} }))
		require.Error(t, g.pass(t.Context(), firstTry, func() error { return &outbound.StatusError{Status: 500} }))
		require.NoError(t, g.pass(t.Context(), firstTry, func() error { return nil }))
		require.Equal(t, 5*time.Minute, time.Since(began))
	})
}

// drip gives so many bytes a second, for ever.
type drip struct {
	ctx   context.Context
	bytes int
}

func (d drip) Read(p []byte) (int, error) {
	if n := min(len(p), max(d.bytes, 1)); d.bytes > 0 && wait.Sleep(d.ctx, time.Duration(n)*time.Second/time.Duration(d.bytes)) {
		return n, nil
	}
	<-d.ctx.Done()
	return 0, context.Cause(d.ctx)
}

func TestDownloadLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHost(New(Config{}), model.Host{})
		read := func(rate int, size int64) (large bool, err error) {
			ctx, cancel := context.WithCancelCause(t.Context())
			defer cancel(nil)
			j := newJob(h, "")
			require.NoError(t, j.lane.Acquire(ctx, 1))
			watchdog := time.AfterFunc(stallLimit, func() { cancel(errTrickle) })
			defer watchdog.Stop()
			writtenBack := false
			m := &meter{j, noNodes, func() { writtenBack = true }, drip{ctx, rate}, watchdog, stallLimit, work.Enter(work.Upkeep)}
			_, err = io.CopyN(io.Discard, m, size)
			m.turn.Leave()
			require.Equal(t, j.lane == h.largeSlots, writtenBack, "only a large export waits for the disk")
			return j.lane == h.largeSlots, err
		}
		for _, rate := range []int{0, 100, leastSmallRate / 2} {
			_, err := read(rate, 1<<20)
			require.ErrorIs(t, err, errTrickle)
		}
		_, err := read(2*leastSmallRate, 4<<20)
		require.NoError(t, err)
		began := time.Now()
		require.True(t, h.largeRate.AllowN(began, largeBurst))
		for range nodeLargeFetches {
			large, err := read(1<<30, 2*smallExport)
			require.NoError(t, err)
			require.True(t, large)
		}
		require.InEpsilon(t, nodeLargeFetches*smallExport/largePerSecond, time.Since(began).Seconds(), 0.05, "the burst is spent")
		_, err = read(1<<30, 2*smallExport)
		require.ErrorContains(t, err, "waits its turn")
	})
}

func TestHostWithNoExportIsResyncedAtItsSignedHead(t *testing.T) {
	w := newWorld(t)
	repo, _ := w.add("bridged", 1)
	forged, account := w.add("forged", 0)
	forged.RotateKey()
	forged.Post()
	w.methods["getRepo"] = func(out http.ResponseWriter, _ *http.Request) { out.WriteHeader(http.StatusNotImplemented) }
	w.methods["getBlocks"] = func(out http.ResponseWriter, r *http.Request) {
		repo := w.repos[r.FormValue("did")]
		const rootless = "\x11\xa2\x65roots\x80\x67version\x01"
		rooted := atptest.CAR(repo.Head.Commit, repo.CommitBlock)
		_, _ = out.Write(append([]byte(rootless), rooted[1+rooted[0]:]...))
	}
	w.repairer.Watch(w.host)
	w.requireEnd(repo, model.Resynced)
	require.Eventually(t, func() bool {
		job, _ := w.repairer.Job(w.host.ID, forged.DID)
		return strings.Contains(job.LastError, "bad signature")
	}, time.Minute, time.Millisecond)
	w.do(func() { require.NotZero(t, account.Mark) })
}

func TestFailingDownloadsGiveWayToTheSignedHead(t *testing.T) {
	j := newJob(newHost(New(Config{}), model.Host{}), "")
	broken, longAgo := &outbound.StatusError{Status: 500}, time.Now().Add(-policy.FailurePatience)
	require.False(t, j.givesUpOnExport(broken, time.Now()))
	require.False(t, j.givesUpOnExport(errLargeWaits, longAgo))
	require.False(t, j.givesUpOnExport(&outbound.StatusError{Status: 400, Name: "RepoTakendown"}, longAgo))
	require.True(t, j.givesUpOnExport(broken, time.Now()))
	require.True(t, j.givesUpOnExport(export.ErrIncomplete, time.Now()), "R126")
	require.True(t, j.givesUpOnExport(errCrowded, time.Now()))
}

func TestAStaleExportIsGivenUpLikeAFailedOne(t *testing.T) {
	w := newWorld(t)
	repo, _ := w.add("cached", 1)
	stale := repo.Export(0)
	w.methods["getRepo"] = func(out http.ResponseWriter, _ *http.Request) { _, _ = out.Write(stale) }
	j := newJob(newHost(w.repairer, w.host), repo.DID)
	newest := repo.Post().Head
	j.facts.Answer.Rev, j.facts.Answer.Commit = newest.Rev, newest.Commit
	file, err := export.Create(t.TempDir())
	require.NoError(t, err)
	defer file.Close()
	err = j.complete(t.Context(), file, func() error { return nil })
	require.ErrorContains(t, err, "older than the head")
	require.True(t, j.givesUpOnExport(err, time.Now().Add(-policy.FailurePatience)))
}

func TestADownloadOutlivesItsHostsMove(t *testing.T) {
	w := newWorld(t)
	repo, _ := w.add("large", 1)
	moved := make(chan struct{})
	export := repo.Export(0)
	w.streamExport = func(out http.ResponseWriter, _ *http.Request) {
		_, _ = out.Write(export[:200])
		_ = http.NewResponseController(out).Flush()
		_, _ = wait.Receive(t.Context(), moved)
		_, _ = out.Write(export[200:])
	}
	w.repairer.Watch(w.host)
	w.await(func() bool { return w.fetch.Bytes > 0 })
	w.repairer.Forget(w.host.ID)
	w.repairer.Watch(w.host)
	require.Eventually(t, func() bool {
		job, _ := w.repairer.Job(w.host.ID, repo.DID)
		return job.LastError == errUnwanted.Error()
	}, time.Minute, time.Millisecond)
	close(moved)
	w.requireEnd(repo, model.Resynced)
	w.do(func() { require.Equal(t, 1, w.calls["getRepo"]) })
}

func TestOnlyRetriesWaitForAHostThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGate(1), time.Now()
		fail := func() error { return &outbound.StatusError{Status: http.StatusGatewayTimeout} }
		require.Error(t, g.pass(t.Context(), firstTry, fail))
		require.Error(t, g.pass(t.Context(), firstTry, fail))
		require.Zero(t, time.Since(began))
		require.Error(t, g.pass(t.Context(), retry, fail))
		require.NotZero(t, time.Since(began))
	})
}

func TestLargeExportsThatWaitLeaveRoomForSmallOnes(t *testing.T) {
	w := newWorld(t)
	require.True(t, w.repairer.largeSlots.TryAcquire(nodeLargeFetches))
	for i := range hostFetches {
		large, _ := w.add(fmt.Sprint("large", i), 1)
		w.repairer.attempts.Add(hosted{w.host.ID, large.DID}, policy.Attempts{Large: true})
	}
	w.repairer.Watch(w.host)
	require.Eventually(t, func() bool {
		return model.Count(w.repairer.Jobs(), func(j Job) bool { return j.Stage == Queued }) == hostFetches
	}, time.Minute, time.Millisecond)
	small, _ := w.add("small", 1)
	w.requireEnd(small, model.Resynced)
}

func TestAnEpochThatMayNotLastIsNotRecordedAsCompared(t *testing.T) {
	w := newWorld(t)
	w.host.Marked = 0
	w.do(func() { w.progress.Epoch, w.progress.Settled, w.othersWait = 2, model.Unsettled, true })
	w.repairer.Watch(w.host)
	require.Eventually(t, func() (swept bool) {
		h := w.repairer.host(w.host.ID)
		h.locked(func() { swept = h.state.Compared == 2 })
		return swept
	}, time.Minute, time.Millisecond)
	w.do(func() { require.Zero(t, w.compared) })
}

func TestASweepWaitsOutARateLimit(t *testing.T) {
	require.True(t, waitsForPage(&outbound.StatusError{Status: http.StatusTooManyRequests, RetryAfter: time.Second}, time.Hour))
	require.False(t, waitsForPage(&outbound.StatusError{Status: http.StatusInternalServerError}, time.Hour))
}

func TestAnotherCommitAtOurRevIsARewindOnlyWithAnotherTree(t *testing.T) {
	w := newWorld(t)
	signed, ours := w.add("signed again", 0)
	forked, other := w.add("forked", 0)
	ours.Head.Commit = other.Head.Commit
	other.Head.Commit, other.Head.Root = signed.Head.Commit, signed.Head.Commit
	w.repairer.Watch(w.host)
	w.requireEnd(signed, model.Resynced)
	w.await(func() bool {
		return slices.ContainsFunc(w.findings, func(f model.Finding) bool { return f.Basis.DID == forked.DID && f.Kind == model.HostRewound })
	})
}

func TestAHeadInTheFutureHoldsUpNoStatus(t *testing.T) {
	w := newWorld(t)
	repo, account := w.add("future", 0)
	repo.Now = func() time.Time { return time.Now().AddDate(1, 0, 0) }
	repo.Post()
	account.HostStatus = model.Status{Inactive: true}
	w.repairer.Watch(w.host)
	w.await(func() bool { return !account.HostStatus.Inactive })
}

func TestAHeadAloneTakesBackNoStatusInASweep(t *testing.T) {
	w := newWorld(t)
	_, down := w.add("down", 0)
	_, absent := w.add("absent", 0)
	down.Mark, down.HostStatus = 0, model.Status{Inactive: true, Reason: "takendown"}
	absent.Mark, absent.HostStatus = 0, model.Absent
	w.methods["listRepos"], w.methods["getRepoStatus"] = http.NotFound, http.NotFound
	w.host.Marked = 0
	w.repairer.Watch(w.host)
	w.do(func() { w.progress.Epoch = 1 })
	w.await(func() bool { return w.compared == 1 })
	require.Equal(t, []uint64{0, 1}, []uint64{down.Mark, absent.Mark})
}

func TestConsumersAreToldOfAHostWhoseStreamIsGone(t *testing.T) {
	w := newWorld(t)
	repo, _ := w.add("alice", 1)
	w.do(func() { w.progress.Connected = false })
	w.repairer.Watch(w.host)
	h := w.repairer.host(w.host.ID)
	h.locked(func() {
		h.catchUp = policy.CatchUp{}
		h.catchUp.Observe(model.StreamProgress{}, time.Now().Add(-policy.StallAfter))
	})
	w.await(func() bool { return len(w.findings) > 0 })
	require.Equal(t, model.Stalled, w.findings[0].Kind)
	require.Equal(t, repo.Head.Rev, w.findings[0].Head.Rev)
}

func TestAHeadAloneTakesBackNoStatusInACheck(t *testing.T) {
	w := newWorld(t)
	repo, down := w.add("down", 0)
	_, listed := w.add("listed as active", 0)
	down.HostStatus = model.Status{Inactive: true, Reason: "takendown"}
	listed.HostStatus, listed.Hint = down.HostStatus, model.Hint{Listed: 1, Firm: true}
	w.methods["getRepoStatus"] = http.NotFound
	w.repairer.Watch(w.host)
	w.requireEnd(repo, model.InStep)
	w.await(func() bool { return !listed.HostStatus.Inactive })
}

func TestAListsStatusCountsOnlyOnceItHasStood(t *testing.T) {
	w, takenDown := newWorld(t), model.Status{Inactive: true, Reason: "takendown"}
	w.host.Swept = true
	repo, stale := w.add("listed once", 0)
	_, lost := w.add("listed for long", 0)
	stale.Hint, lost.Hint = model.Hint{Status: takenDown, Listed: 1}, model.Hint{Status: takenDown, Listed: 1, Firm: true}
	w.methods["getRepoStatus"] = http.NotFound
	w.repairer.Watch(w.host)
	w.requireEnd(repo, model.InStep)
	w.await(func() bool { return lost.HostStatus == takenDown })
	w.do(func() { require.Zero(t, w.calls["listRepos"]) })
	h := w.repairer.host(w.host.ID)
	h.locked(func() { require.True(t, h.sweeps.Due(time.Now().Add(model.ListStands)), "the list is read again") })
}

func TestAListRevivesNoAccountThatItsHostDenies(t *testing.T) {
	w := newWorld(t)
	repo, deleted := w.add("half deleted", 0)
	deleted.HostStatus, deleted.Hint = model.Deleted, model.Hint{Listed: 1, Firm: true}
	deny := func(out http.ResponseWriter, _ *http.Request) {
		http.Error(out, `{"error":"NotFound"}`, http.StatusBadRequest)
	}
	w.methods["getRepoStatus"], w.methods["getLatestCommit"] = deny, deny
	w.repairer.Watch(w.host)
	w.requireEnd(repo, model.InStep)
}

func TestParkedCommitsGoOutOnceEveryCallHasLongFailed(t *testing.T) {
	w := newWorld(t)
	repo, account := w.add("behind a proxy", 2)
	account.Parked, account.ParkedRev = 1, repo.Head.Rev
	for _, method := range []string{"getRepoStatus", "getLatestCommit", "listRepos", "getRepo", "getBlocks"} {
		w.methods[method] = func(out http.ResponseWriter, _ *http.Request) { fmt.Fprint(out, "<html>") }
	}
	w.repairer.attempts.Add(hosted{w.host.ID, repo.DID}, policy.Attempts{Problem: "a page", FailingSince: time.Now().Add(-policy.FailurePatience)})
	w.repairer.Watch(w.host)
	w.await(func() bool { return len(w.findings) > 0 })
	require.Equal(t, model.Finding{Kind: model.Resynced, Basis: w.findings[0].Basis, Head: model.Head{Rev: repo.Head.Rev}}, w.findings[0])
}

func TestASweepResolvesWebAccounts(t *testing.T) {
	w := newWorld(t)
	repo, web := w.add("web", 0)
	delete(w.accounts, repo.DID)
	delete(w.repos, repo.DID)
	repo.DID, web.DID, web.Mark = "did:web:a.example.com", "did:web:a.example.com", 0
	w.accounts[web.DID], w.repos[web.DID] = web, repo
	w.host.Marked, w.host.Swept = 0, true
	w.repairer.Watch(w.host)
	w.do(func() { w.progress.Epoch = 1 })
	w.await(func() bool { return !web.Resolved.IsZero() })
}
