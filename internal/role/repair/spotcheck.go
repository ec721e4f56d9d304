package repair

import (
	"cmp"
	"context"
	"errors"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/outside/outbound"
)

var errListedWrongly = errors.New("its host lists it as active, and calls it inactive when asked")

// spotCheck fails for an account that is known only from its host's list, if the host calls it inactive. Some hosts list and
// export an account in any state. A call that fails says nothing, since the export may still work.
func (h *host) spotCheck(ctx context.Context, did string) error {
	var due bool
	h.locked(func() { due = h.spotChecks.Next() })
	if !due {
		return nil
	}
	var repo outbound.Repo
	err := h.call(ctx, firstTry, func(ctx context.Context) (err error) {
		repo, err = h.config.Outbound.RepoStatus(ctx, h.name, did)
		return err
	})
	_, refusedAsInactive := inactiveErrors[outbound.Refusal(err).Name]
	if !refusedAsInactive && !repo.Status.Plain().Inactive {
		return nil
	}
	h.locked(h.spotChecks.Contradicted)
	_, err = control.Call(ctx, h.config.Control, control.Suspect, &control.Suspicion{Host: h.id, DIDs: []string{did}, Reason: errListedWrongly.Error()})
	return cmp.Or(err, errListedWrongly)
}
