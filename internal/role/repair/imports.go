package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/atproto/export"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/work"
)

// An import has at most half of a host's fetches and of the node's, and one large export, so repair always finds room.
const hostImports, nodeImports, importPartBytes = hostFetches / 2, nodeFetches / 2, 128 << 10

// ServeImport answers control.FetchImport.
func (r *Repairer) ServeImport(ctx context.Context, pipe *rpc.Pipe[control.ImportPart, control.ImportRequest]) error {
	request, err := pipe.Recv()
	if err != nil {
		return err
	}
	h := r.host(request.Host)
	if h == nil || !h.reachable() {
		return errors.New("this node does not reach the host")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()
	return holding(ctx, h.imports, func() error {
		if err := errors.Join(h.calls.await(ctx, firstTry), h.fetches.await(ctx, firstTry)); err != nil { // a pause holds none of the node's slots
			return err
		}
		return holding(ctx, r.importSlots, func() error {
			list, err := h.fetchImport(ctx, request)
			if err != nil {
				return err
			} else if list == nil {
				return pipe.Send(&control.ImportPart{Last: true})
			}
			defer list.Close()
			return sendRecords(list, request.Patterns, pipe.Send)
		})
	})
}

// fetchImport returns nil for an account that has nothing to import. An inactive one owes its records when it returns.
func (h *host) fetchImport(ctx context.Context, request *control.ImportRequest) (list *export.List, err error) {
	account, err := h.account(ctx, request.DID)
	switch {
	case err != nil || account.Status().Inactive:
		return nil, err
	case !h.isHome(&account):
		return nil, errors.New("the account has moved")
	case h.lacks(ctx, request):
		return nil, nil
	}
	basis := model.Standing{Head: account.Head, Listed: account.Listed}.Basis()
	fetch := func(large bool) error {
		j := newJob(h, account.DID)
		j.past.Large, j.facts.Current.Identity, j.importing = large, account.Identity, true
		return j.inTurn(ctx, firstTry, func() (err error) {
			list, err = j.listExport(ctx, basis)
			return err
		})
	}
	if err = fetch(false); errors.Is(err, errLargeWaits) {
		err = holding(ctx, h.largeImport, func() error { return fetch(true) })
	}
	if err == nil && (list.Head.Rev < basis.Rev || list.Head.Rev == basis.Rev && !basis.Root.IsZero() && list.Head.Root != basis.Root) {
		err = errors.Join(errors.New("the export lacks the account's head"), list.Close())
	}
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %s", control.ErrHostFailed, err.Error())
	}
	return list, err
}

// lacks takes the host's word that the account has no such records. Any that it writes later are in the log.
func (h *host) lacks(ctx context.Context, request *control.ImportRequest) bool {
	var collections []string
	describe := func(ctx context.Context) (err error) {
		collections, err = h.config.Outbound.Collections(ctx, h.name, request.DID)
		return err
	}
	return !request.Patterns.Cover(model.AllCollections) && h.call(ctx, firstTry, describe) == nil && !slices.ContainsFunc(collections, request.Patterns.Cover)
}

func sendRecords(list *export.List, patterns model.Patterns, send func(*control.ImportPart) error) error {
	for {
		part, err := nextPart(list, patterns)
		if err == nil {
			err = send(part)
		}
		if err != nil || part.Last {
			return err
		}
	}
}

var partBuffers = sync.Pool{New: func() any { return new(control.ImportedRecords) }}

func nextPart(list *export.List, patterns model.Patterns) (*control.ImportPart, error) {
	defer work.Enter(work.Upkeep).Leave()
	records, part := partBuffers.Get().(*control.ImportedRecords), &control.ImportPart{Rev: list.Head.Rev}
	defer partBuffers.Put(records)
	*records = (*records)[:0]
	for read := 0; read < importPartBytes; {
		path, link, record, err := list.Lend()
		if part.Last = errors.Is(err, io.EOF); part.Last {
			break
		} else if err != nil {
			return nil, err
		}
		read += len(path) + len(record)
		if _, isCBOR := link.CID(); !isCBOR {
			record = nil
		}
		if collection, _, _ := bytes.Cut(path, []byte("/")); patterns.Cover(string(collection)) {
			*records = records.Append(path, record)
		}
	}
	part.Records = slices.Clone(*records)
	return part, nil
}
