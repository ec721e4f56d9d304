package repair

import (
	"context"
	"net/http"
	"time"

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

// call makes a small request within the limits of the host and the node.
func (h *host) call(ctx context.Context, request func(context.Context) error) error {
	return h.calls.pass(ctx, func() error {
		return holding(ctx, h.callSlots, func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			return request(ctx)
		})
	})
}

// ask gets an account's status and head. Either of the two methods is enough.
func (h *host) ask(ctx context.Context, did string) (policy.Answer, error) {
	repo, err := h.config.Outbound.RepoStatus(ctx, h.name, did)
	repo.Status = policy.Plain(repo.Status)
	if status, ok := inactiveErrors[outbound.Refusal(err).Name]; ok {
		return policy.Answer{Status: status}, nil
	}
	if repo.Status.Inactive || (err != nil && !isUnimplemented(err)) {
		return policy.Answer{Status: repo.Status}, err
	}
	statusKnown := err == nil
	rev, commit, err := h.config.Outbound.LatestCommit(ctx, h.name, did)
	if status, ok := inactiveErrors[outbound.Refusal(err).Name]; ok && !statusKnown {
		return policy.Answer{Status: status}, nil
	}
	if isUnimplemented(err) && repo.Rev != 0 {
		return policy.Answer{Status: repo.Status, Rev: repo.Rev}, nil
	}
	return policy.Answer{Status: repo.Status, Rev: rev, Commit: commit}, err
}

func isUnimplemented(err error) bool {
	status := outbound.Refusal(err).Status
	return status == http.StatusNotFound || status == http.StatusNotImplemented
}

// isRefused reports an answer that asking again will not change.
func isRefused(err error) bool {
	status := outbound.Refusal(err).Status
	return status == http.StatusNotImplemented || (status/100 == 4 && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout)
}
