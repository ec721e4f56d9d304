package edge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

func (r *request) readFilterV2(query url.Values) (err error) {
	for _, name := range []string{"wantedDids", "wantedCollections", "requireHello"} {
		if query.Has(name) {
			return fmt.Errorf("%s is a parameter of /subscribe: this stream takes dids, collections and kinds", name)
		}
	}
	size, err := strconv.ParseUint(query.Get("maxMessageSizeBytes"), 10, 32)
	if err != nil && query.Has("maxMessageSizeBytes") {
		return errors.New("maxMessageSizeBytes must be a whole number below 2^32")
	}
	r.filter, err = filter.New(jetstream.Options{
		WantedDIDs: query["dids"], WantedCollections: query["collections"], Kinds: query["kinds"], MaxMessageSizeBytes: int(size),
	})
	return err
}

// tryCursor refuses a cursor of the second version before the upgrade. Only then do its clients give up.
func (c *consumer) tryCursor(ctx context.Context, bounds control.Bounds) *refusal {
	if !c.form.V2 {
		return nil
	}
	trial := consumer{edge: c.edge, subscription: c.subscription}
	err := trial.seek(ctx, bounds)
	named, refused := errors.AsType[*streamError](err)
	switch {
	case err == nil:
		return nil
	case !refused:
		return unavailable(errUnreadable)
	case named.name == "OutdatedCursor":
		return &refusal{http.StatusBadRequest, "CursorTooOld", named.message}
	}
	return invalid("%s", named.message)
}
