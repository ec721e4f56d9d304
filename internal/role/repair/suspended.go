package repair

import (
	"errors"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/repair/policy"
)

// Where jobs are short, one that only waits gives up its place and its goroutine. It keeps its answer and
// its question to the stream, so that thousands of accounts share one wait. The round of the marks resumes it.

// resumeGap is the time between two looks at all of a host's suspended jobs.
const resumeGap = time.Second

var errSuspended = errors.New("the check waits without a job")

// givesWay reports that the job is to be suspended, and has then taken a place for that.
func (j *job) givesWay() (gives bool) {
	j.locked(func() {
		short := len(j.jobs) >= j.limits.hostJobs/2 || time.Since(j.turnedAway) <= mostRest
		gives = short && len(j.suspended) < j.limits.hostSuspended && j.suspendedSlots.TryAcquire(1)
	})
	return gives
}

// resumeSuspended lets the jobs whose wait is over go ahead of new ones, oldest first. It fails if the node has no job to spare.
// It goes by the accounts as those jobs last read them. The round of the marks finds those that have changed since.
func (h *host) resumeSuspended() bool {
	if time.Since(h.resumed) < resumeGap {
		return true
	}
	var jobs []*job
	h.locked(func() { jobs = slices.Collect(maps.Values(h.suspended)) })
	slices.SortFunc(jobs, func(a, b *job) int { return a.asked.Compare(b.asked) })
	for _, j := range jobs {
		if account := j.facts.Current; j.canGoOn(&account) && !h.start(&account) {
			return false
		}
	}
	h.resumed = time.Now()
	return true
}

// canGoOn reports whether a suspended job has something to do, given its account as it is now.
func (j *job) canGoOn(account *model.Account) bool {
	facts, now := j.facts, time.Now()
	facts.Current, facts.Now = *account, j.config.Control.Now()
	switch policy.Judge(&facts).Action {
	case policy.Wait:
		evidence, _ := j.lookAtStream(j.stream)
		left, behind := j.untilOverdue(&facts)
		return evidence > facts.Evidence && now.After(j.stream.nextBarrier) || behind && left <= 0 && now.Sub(j.announced) >= mostReread
	case policy.AskAgain:
		return now.Sub(j.asked) >= policy.StatusStands
	}
	return true
}

// takeSuspended returns nil if the account has no such job. The caller holds the lock.
func (h *host) takeSuspended(did string) *job {
	j := h.suspended[did]
	if j != nil {
		delete(h.suspended, did)
		h.suspendedSlots.Release(1)
	}
	return j
}

// keepSuspended leaves a job to the round of the marks, unless that is over. The caller holds the lock.
func (h *host) keepSuspended(j *job) {
	h.suspended[j.did], j.marked = j, time.Now()
	if !h.checking {
		h.takeSuspended(j.did)
	}
}

// dropSuspended forgets jobs. The caller holds the lock.
func (h *host) dropSuspended(unwanted func(*job) bool) {
	for did, j := range h.suspended {
		if unwanted(j) {
			h.takeSuspended(did)
		}
	}
}
