package admin

import (
	"cmp"
	"math"
	"strconv"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (a *api) redact(c *web.Call) any {
	body := web.Body[wire.AccountsChange](c)
	c.Require((body.DID == "") != (body.Host == ""), "give either did or host")
	if body.DID != "" {
		body.DID = c.DID(body.DID)
	} else {
		body.Host = c.Hostname(body.Host)
	}
	a.record(c, cmp.Or(body.DID, body.Host))
	page := web.Ask(c, control.Redact, control.RedactRequest{DID: body.DID, Host: body.Host, After: body.Cursor})
	answer := wire.AccountsChanged{Redaction: page.Number, Accounts: page.Accounts, Cursor: page.Next}
	if page.Next == "" {
		answer.Saving = saving(c)
	}
	return answer
}

func redactions(c *web.Call) any {
	list := wire.Redactions{Redactions: []wire.Redaction{}}
	for _, made := range *web.Ask(c, control.ListRedactions, uint64(c.Number("cursor", 0, 0, math.MaxInt32))) {
		subject := made.Host
		if subject == "" {
			subject = made.DIDs[0]
		}
		list.Redactions = append(list.Redactions, wire.Redaction{Number: made.Number, At: made.At, Subject: subject, Accounts: len(made.DIDs)})
		list.Cursor = strconv.FormatUint(made.Number, 10)
	}
	return list
}

func (a *api) skipLost(c *web.Call) any {
	a.record(c, "the lost events")
	return describeGivenUp(web.Ask(c, control.GiveUp, control.Consent{}))
}

// skipNamed has its own route, so that no earlier program takes it for skipLost.
func (a *api) skipNamed(c *web.Call) any {
	consent, only := control.Consent{BeyondDoubt: c.Query("beyondDoubt") == "true"}, c.Query("only")
	seqs, isRange := wire.ParseSeqs(only)
	consent.Events, consent.OnlyKept = model.SeqRange(seqs), only == wire.LostRecords
	c.Require(isRange || consent.OnlyKept, "name the lost seqs as FIRST-LAST, or say %s", wire.LostRecords)
	c.Require(c.Control.View().Reached(model.Version9), "an earlier leader would give up all that is lost: upgrade every node first, or name nothing")
	a.record(c, "the lost "+only)
	return describeGivenUp(web.Ask(c, control.GiveUp, consent))
}

func describeGivenUp(lost *control.Loss) wire.GivenUp {
	return wire.GivenUp{Seqs: wire.Seqs(lost.SeqRange), Doubt: lost.Doubt, KeptFiles: lost.KeptFiles}
}

func (a *api) adoptArchive(c *web.Call) any {
	a.record(c, "the archive")
	web.Ask(c, control.AdoptArchive, control.None{})
	return saving(c)
}

func describeWindow(s *control.ClusterStatus) wire.Window {
	w := &s.Window
	return wire.Window{
		Rewritten: s.Bounds.PastJumps(s.Bounds.Rewritten), Segments: w.Segments, Events: w.Events - w.MissingEvents, Missing: w.Missing, MissingEvents: w.MissingEvents, Bytes: w.Bytes, Archived: w.Archived, ArchivedBytes: w.ArchivedBytes,
		WaitingSeconds: w.Waiting.Seconds(), Problems: w.Problems, UnknownFiles: w.Unknown.Files, UnknownBytes: w.Unknown.Bytes,
		Backups: wire.Backups{EverySeconds: w.Backups.Every.Seconds(), AgeSeconds: w.Backups.Age.Seconds(), Bytes: w.Backups.Bytes}, AwaitsAdoption: w.AwaitsAdoption,
		Lost: wire.Seqs(w.Lost.SeqRange), LostDoubt: w.Lost.Doubt, LostKeptFiles: w.Lost.KeptFiles, Surveying: w.Surveying,
		ParkedUnavailable: w.ParkedUnavailable, ReplacedFiles: w.Replaced.Files, ReplacedBytes: w.Replaced.Bytes,
		Redactions: s.Bounds.Redactions.Made, Erased: s.Bounds.Redactions.Erased - min(w.Revocable, s.Bounds.Redactions.Erased), Erasing: w.Erasing, Unerasable: w.Unerasable,
	}
}
