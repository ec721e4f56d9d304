package repair

import (
	"cmp"
	"context"
	"errors"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/outside/outbound"
)

var errListedWrongly = errors.New("its host lists it as active, and calls it inactive when asked")

// confirmListed fails for an account that is known only from its host's list, if the host calls it inactive. Some hosts list
// every account as active, and export it in any state. A call that fails says nothing, since the export may still work.
func (h *host) confirmListed(ctx context.Context, did string) error {
	var listsStatuses bool
	h.locked(func() { listsStatuses = h.listsStatuses })
	if listsStatuses { // which spares a large host a call for each account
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
	_, err = control.Call(ctx, h.config.Control, control.Suspect, &control.Suspicion{Host: h.id, DIDs: []string{did}, Reason: errListedWrongly.Error()})
	return cmp.Or(err, errListedWrongly)
}
