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
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/entries"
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
		if h.fetches.closedFor(firstTry) > 0 && request.Pulls {
			return control.ErrHostPaused
		}
		if err := h.fetches.await(ctx, firstTry); err != nil { // a pause holds none of the node's slots
			return err
		}
		return holding(ctx, r.importSlots, func() error {
			first := &control.ImportPart{Waits: request.Pulls}
			list, err := h.fetchImport(ctx, request, first)
			if err != nil {
				return err
			} else if list == nil {
				return pipe.Send(&control.ImportPart{Last: true})
			}
			defer list.Close()
			return sendRecords(list, first, request, pipe)
		})
	})
}

// fetchImport returns nil for an account that has nothing to import. An inactive one owes its records when it returns.
func (h *host) fetchImport(ctx context.Context, request *control.ImportRequest, first *control.ImportPart) (list *export.List, err error) {
	account, err := h.account(ctx, request.DID)
	switch {
	case err != nil || account.Status().Inactive:
		return nil, err
	case !h.isHome(&account):
		return nil, errors.New("the account has moved")
	}
	basis := model.Told{Head: account.Head, Listed: account.Listed}.Basis()
	fetch := func(large bool) error {
		j := newJob(h, account.DID)
		j.past.Large, j.facts.Current.Identity, j.importing = large, account.Identity, true
		return j.inTurn(ctx, firstTry, func() (err error) {
			list, _, err = j.listExport(ctx, basis)
			return err
		})
	}
	if err = fetch(false); errors.Is(err, errLargeWaits) {
		err = holding(ctx, h.largeImport, func() error { return fetch(true) })
	}
	if err == nil {
		_, err = h.salvage(ctx, account.DID, list)
	}
	switch _, latest := account.Latest(); {
	case ctx.Err() != nil && err != nil:
		return nil, err
	case outbound.RetryAfter(err) > 0 && request.Pulls:
		return nil, control.ErrHostPaused
	case err != nil:
	case list.Missing > 0:
		err = errors.Join(export.ErrRecordsMissing, list.Close())
	case list.Head.Commit == latest || list.Head.Root == basis.Root:
		first.Listed = basis.Root.IsZero()
	case list.Head.Rev < basis.Rev || list.Head.Rev == basis.Rev && !basis.Root.IsZero():
		err = errors.Join(errors.New("the export lacks the account's head"), list.Close())
	default:
		first.Ahead = true
	}
	if err != nil {
		err = fmt.Errorf("%w: %s", control.ErrHostFailed, err.Error())
	}
	return list, err
}

func sendRecords(list *export.List, part *control.ImportPart, request *control.ImportRequest, pipe *rpc.Pipe[control.ImportPart, control.ImportRequest]) error {
	part.Head, part.Exported = &entries.Exported(list).Head, list.Size
	for ; ; part = new(control.ImportPart) {
		err := fillPart(part, list, request.Patterns)
		if err == nil {
			err = pipe.Send(part)
		}
		if err == nil && part.Waits && !part.Last {
			_, err = pipe.Recv()
		}
		if err != nil || part.Last {
			return err
		}
	}
}

var partBuffers = sync.Pool{New: func() any { return new(control.ImportedRecords) }}

func fillPart(part *control.ImportPart, list *export.List, patterns model.Patterns) error {
	defer work.Enter(work.Upkeep).Leave()
	records := partBuffers.Get().(*control.ImportedRecords)
	defer partBuffers.Put(records)
	*records, part.Rev = (*records)[:0], list.Head.Rev
	for read := 0; read < importPartBytes && (!part.Waits || !list.NextIsLarge()); {
		path, link, record, err := list.Lend()
		if part.Last = errors.Is(err, io.EOF); part.Last {
			break
		} else if err != nil {
			return err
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
	return nil
}
