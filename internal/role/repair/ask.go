package repair

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/policy"
)

const callTimeout = 20 * time.Second

// inactiveErrors are the statuses that hosts report as errors.
var inactiveErrors = map[string]model.Status{
	"RepoNotFound":    model.Absent,
	"RepoDeactivated": {Inactive: true, Reason: "deactivated"},
	"RepoTakendown":   {Inactive: true, Reason: "takendown"},
	"RepoSuspended":   {Inactive: true, Reason: "suspended"},
}

// errNoAnswer comes with an answer that has nothing, though its zero status reads as active.
var errNoAnswer = errors.New("the host refuses every call about the account")

// call makes a small request within the limits of the host and the node.
func (h *host) call(ctx context.Context, try attempt, request func(context.Context) error) error {
	return h.callBy(ctx, h.calls.slots, h.callSlots, try, request)
}

// callForHead has more room when a crowd has moved in, since each of its accounts waits for such a call.
func (j *job) callForHead(ctx context.Context, try attempt, request func(context.Context) error) error {
	if j.arriving && j.calls.isFull() {
		return j.callBy(ctx, j.arrivalCalls, j.arrivalSlots, try, request)
	}
	return j.call(ctx, try, request)
}

func (h *host) callBy(ctx context.Context, ofHost, ofNode *semaphore.Weighted, try attempt, request func(context.Context) error) error {
	return h.calls.passBy(ctx, ofHost, try, func() error {
		return holding(ctx, ofNode, func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			return request(outbound.WithAllowances(ctx, h.calls.noteAllowance))
		})
	})
}

// ask gets an account's status and head. Any of the three methods is enough, but only getRepoStatus, or an error that names one, gives a status.
func (h *host) ask(ctx context.Context, a *model.Account) (policy.Answer, error) {
	repo, err := h.config.Outbound.RepoStatus(ctx, h.name, a.DID)
	repo.Status = repo.Status.Plain()
	if status, ok := inactiveErrors[outbound.Refusal(err).Name]; ok {
		return policy.Answer{Status: status}, nil
	}
	if repo.Status.Inactive || err != nil && !isRefused(err) && !errors.Is(err, outbound.ErrNoStatus) {
		return policy.Answer{Status: repo.Status}, err
	}
	statusKnown, denied := err == nil, deniesAccount(err)
	rev, commit, err := h.config.Outbound.LatestCommit(ctx, h.name, a.DID)
	switch status, inactive := inactiveErrors[outbound.Refusal(err).Name]; {
	case statusKnown && err == nil && a.Returned && rev < repo.Rev && (a.Parked > 0 || rev >= a.Head.Rev): // an old commit under the status's rev would disown those in between
		return policy.Answer{Status: repo.Status, Rev: rev, Commit: commit}, nil
	case statusKnown && (inactive || !isRefused(err)):
		return policy.Answer{Status: repo.Status, Rev: max(rev, repo.Rev), Commit: commit}, err
	case statusKnown && repo.Rev != 0:
		return policy.Answer{Status: repo.Status, Rev: repo.Rev}, nil
	case statusKnown:
		listed, err := h.askList(ctx, a)
		return policy.Answer{Status: repo.Status, Rev: listed.Rev, Commit: listed.Commit}, err
	case inactive:
		return policy.Answer{Status: status}, nil
	case err != nil && !isRefused(err):
		return policy.Answer{}, err
	}
	if a.Hint.Listed != 0 && !a.Hint.Firm {
		h.locked(func() { h.sweeps.Confirm(time.Now()) })
	}
	if status := policy.Assumed(a); status.Inactive {
		return policy.Answer{Status: status}, nil
	} else if err == nil {
		return policy.Answer{Status: status, Rev: rev, Commit: commit}, nil
	}
	return h.askListAlone(ctx, a, denied || deniesAccount(err))
}

// askListAlone is for a host that refuses both calls about an account which may be active. If it has those methods, and denies only the account, its list revives none.
func (h *host) askListAlone(ctx context.Context, a *model.Account, denied bool) (policy.Answer, error) {
	if denied && a.HostStatus.Inactive && a.Parked == 0 {
		return policy.Answer{Status: a.HostStatus}, nil
	}
	listed, err := h.askList(ctx, a)
	if err == nil && (listed.Rev == 0 || a.HostStatus.Inactive && (denied || listed.Status.Inactive)) {
		err = errNoAnswer
	}
	return policy.Answer{Status: policy.Assumed(a), Rev: listed.Rev, Commit: listed.Commit}, err
}

// deniesAccount tells a refusal that may be about the account from that of a method which the host lacks.
func deniesAccount(err error) bool {
	refusal := outbound.Refusal(err)
	return refusal.Status == http.StatusBadRequest && refusal.Name != "MethodNotImplemented" && refusal.Name != "XRPCNotSupported"
}

// askList looks for a head on the first page, since hosts that lack the other methods are small. Beyond that it has what a sweep has shown.
func (h *host) askList(ctx context.Context, a *model.Account) (policy.Answer, error) {
	repos, _, err := h.config.Outbound.ListRepos(ctx, h.name, "")
	if i := slices.IndexFunc(repos, func(r outbound.Repo) bool { return r.DID == a.DID }); i >= 0 {
		return answerOf(repos[i]), nil
	}
	if isRefused(err) {
		err = nil
	}
	return policy.Answer{Rev: a.Shown}, err
}

func answerOf(repo outbound.Repo) policy.Answer {
	return policy.Answer{Status: repo.Status.Plain(), Rev: repo.Rev, Commit: repo.Commit}
}

// isRefused reports an answer that asking again will not change.
func isRefused(err error) bool {
	status := outbound.Refusal(err).Status
	return status == http.StatusNotImplemented || (status/100 == 4 && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout)
}
