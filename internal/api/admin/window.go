package admin

import (
	"cmp"
	"math"
	"net/http"
	"strconv"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
)

func (a *API) redact(r *http.Request) (any, error) {
	body, err := web.Body[wire.AccountsChange](r)
	switch {
	case err != nil:
	case (body.DID == "") == (body.Host == ""):
		err = web.Invalid("give either did or host")
	case body.DID != "":
		body.DID, err = web.DID(body.DID)
	default:
		body.Host, err = web.Host(body.Host, a.AllowPrivate)
	}
	if err != nil {
		return nil, err
	}
	done, err := web.Ask(r.Context(), a.Control, control.Redact, control.RedactRequest{DID: body.DID, Host: body.Host, After: body.Cursor})
	a.record(r, cmp.Or(body.DID, body.Host), err)
	if err != nil {
		return nil, err
	}
	return wire.AccountsChanged{Redaction: done.Number, Accounts: done.Accounts, Cursor: done.Next}, nil
}

func (a *API) redactions(r *http.Request) (any, error) {
	after, err := web.Number(r, "cursor", 0, 0, math.MaxInt32)
	list := wire.Redactions{Redactions: []wire.Redaction{}}
	if err != nil {
		return list, err
	}
	page, err := web.Ask(r.Context(), a.Control, control.ListRedactions, uint64(after))
	if err != nil {
		return nil, err
	}
	for _, made := range *page {
		list.Redactions = append(list.Redactions, wire.Redaction{Number: made.Number, At: made.At, Subject: cmp.Or(made.Host, made.DIDs[0]), Accounts: len(made.DIDs)})
		list.Cursor = strconv.FormatUint(made.Number, 10)
	}
	return list, nil
}

func (a *API) skipLost(r *http.Request) (any, error) {
	lost, err := web.Ask(r.Context(), a.Control, control.GiveUp, control.None{})
	a.record(r, "the lost events", err)
	if err != nil {
		return nil, err
	}
	return wire.Seqs(*lost), nil
}

func describeWindow(s *control.ClusterStatus) wire.Window {
	w := &s.Window
	return wire.Window{
		Rewritten: s.Bounds.PastJumps(s.Bounds.Rewritten), Segments: w.Segments, Events: w.Events, Bytes: w.Bytes, Archived: w.Archived, ArchivedBytes: w.ArchivedBytes,
		WaitingSeconds: w.Waiting.Seconds(), Problems: w.Problems, Lost: wire.Seqs(w.Lost),
		Redactions: s.Bounds.Redactions.Made, Erased: s.Bounds.Redactions.Erased, Erasing: w.Erasing, Unerasable: w.Unerasable,
	}
}
