package accounts

import (
	"bytes"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/legacy"
)

// rowFormat stands where the rows of Version5 and before have a zero. A row with nothing but an identity ends there, with identityFormat.
const rowFormat, identityFormat = 6, 1

var blankRest = func() []byte {
	p := codec.Packing(nil)
	new(account).packRest(&p)
	return p.Packed()
}()

func (a *account) appendTo(dst []byte) []byte {
	p, format := codec.Packing(dst), uint8(rowFormat)
	a.packStart(&p, &format)
	start := len(p.Packed())
	a.packRest(&p)
	if row := p.Packed(); bytes.Equal(row[start:], blankRest) {
		return append(row[:start-1], identityFormat)
	}
	return p.Packed()
}

func (a *account) decode(row []byte) error {
	p, format := codec.Unpacking(row), uint8(0)
	switch a.packStart(&p, &format); format {
	case rowFormat:
		a.packRest(&p)
		return p.End()
	case identityFormat:
		return p.End()
	case 0:
		var old legacy.Row
		err := old.Decode(row)
		*a = converted(&old)
		return err
	}
	return fmt.Errorf("an account's row has format %d, and this program reads up to %d: run a newer driftwood", format, rowFormat)
}

func (a *account) packStart(p *codec.Packer, format *uint8) {
	p.Text(&a.Identity.Host)
	p.Fixed(a.Identity.Key[:])
	codec.Number(p, &a.Resolved)
	codec.Number(p, format)
}

// packRest leaves out the parts that a healthy account has no use for.
func (a *account) packRest(p *codec.Packer) {
	told, seen := &a.Told, &a.Seen
	listed, parked, moved, noted := told.Listed.Rev != 0, a.Parked != parking{}, a.Move != move{}, a.Note != note{}
	banned := a.Ban.TakenDown || a.Ban.WithHost || len(a.Ban.Hosts) > 0
	troubled := seen.Question != 0 || seen.Rev|seen.Refused != 0 || seen.Course != following || seen.ListedAt|seen.StalledAt != 0 || seen.Hint != model.Hint{}
	redacted, withheld, travelled := told.Redacted != 0, len(told.Withheld) > 0, len(a.Earlier)+len(a.LeftKeys) > 0
	headless, unread, dated := told.Head == model.Head{}, len(a.Unread) > 0, told.Silence != model.Silence{}
	stranded, hintDue, strandedAgain := a.hasStranded(), seen.HintDue != 0, a.Stranded.Latest.Number != 0
	inTurn, unread9 := a.Turn != turn{}, a.hasUnreadOfVersion9()
	overdue, ahead := a.Overdue != 0, a.Ahead.Rev != 0
	p.Flags(&listed, &noted, &moved, &troubled, &a.Place.Due, &seen.HeadHidden, &a.Place.Uncounted,
		&parked, &banned, &a.Place.Held, &told.Paused, &told.Broken, &told.OldIdentity, &seen.StatusUnknown,
		&redacted, &travelled, &headless, &a.Untraced, &a.Place.Silent, &unread, &a.Established, &seen.NoticeEnds,
		&told.Rebuilt, &told.ListsImport, &dated, &withheld, &stranded, &hintDue, &inTurn, &unread9, &overdue, &strandedAgain, &ahead, &a.Ahead.Tracked)
	codec.Number(p, &a.Place.Home)
	codec.Number(p, &a.Place.Arrival)
	if !headless {
		told.Head.Pack(p)
	}
	told.Status.Pack(p)
	codec.Number(p, &told.StatusSeq)
	codec.Number(p, &told.Unheard)
	seen.Status.Pack(p)
	seen.LastCommit.pack(p)
	seen.LastNotice.pack(p)
	if listed {
		codec.Number(p, &told.Listed.Rev)
		p.Fixed(told.Listed.Commit[:])
		told.Listed.Status.Pack(p)
	}
	if dated {
		told.Silence.Pack(p)
	}
	if redacted {
		codec.Number(p, &told.Redacted)
	}
	if withheld {
		codec.Length(p, &told.Withheld)
		for i := range told.Withheld {
			codec.Number(p, &told.Withheld[i].After)
			codec.Number(p, &told.Withheld[i].Last)
		}
	}
	if troubled {
		seen.packTrouble(p)
	}
	if parked {
		a.Parked.pack(p)
	}
	if hintDue {
		codec.Number(p, &seen.HintDue)
	}
	if stranded {
		codec.Number(p, &a.Stranded.Count)
		codec.Number(p, &a.Stranded.Until)
		codec.Number(p, &a.Stranded.Doubted)
	}
	if strandedAgain {
		codec.Number(p, &a.Stranded.Latest.Number)
		codec.Number(p, &a.Stranded.Latest.Host)
		p.Fixed(a.Stranded.Latest.Key[:])
		codec.Number(p, &a.Stranded.Told)
	}
	if unread {
		codec.Length(p, &a.Unread)
		for i := range a.Unread {
			a.Unread[i].pack(p, unread9)
		}
	}
	if overdue {
		codec.Number(p, &a.Overdue)
	}
	if ahead {
		codec.Number(p, &a.Ahead.Rev)
	}
	if inTurn {
		codec.Number(p, &a.Turn.Host)
		codec.Number(p, &a.Turn.Due)
	}
	if moved {
		a.Move.pack(p)
	}
	if travelled {
		packTrail(p, &a.Earlier)
		packTrail(p, &a.LeftKeys)
	}
	if banned {
		a.Ban.pack(p)
	}
	if noted {
		p.Text(&a.Note.Text)
		codec.Number(p, &a.Note.At)
	}
}

func packTrail(p *codec.Packer, t *model.Trail) {
	codec.Length(p, (*[]uint32)(t))
	for i := range *t {
		codec.Number(p, &(*t)[i])
	}
}

func (s *sighting) pack(p *codec.Packer) {
	codec.Number(p, &s.Host)
	codec.Number(p, &s.Epoch)
	codec.Number(p, &s.Seq)
	codec.Number(p, &s.Time)
}

func (s *seen) packTrouble(p *codec.Packer) {
	codec.Number(p, &s.Question)
	codec.Number(p, &s.Rev)
	codec.Number(p, &s.Refused)
	codec.Number(p, &s.Course)
	codec.Number(p, &s.ListedAt)
	codec.Number(p, &s.StalledAt)
	s.Hint.Status.Pack(p)
	codec.Number(p, &s.Hint.Listed)
	p.Flags(&s.Hint.Firm)
}

func (k *parking) pack(p *codec.Packer) {
	codec.Number(p, &k.Count)
	codec.Number(p, &k.Rev)
	codec.Number(p, &k.From)
	codec.Number(p, &k.Sync)
	codec.Number(p, &k.Mislaid.Rev)
	codec.Number(p, &k.Mislaid.Epoch)
	codec.Number(p, &k.Mislaid.Seq)
	codec.Number(p, &k.Mislaid.Reread)
}

func (u *unread) pack(p *codec.Packer, version9 bool) {
	u.At.pack(p)
	codec.Number(p, &u.Rev)
	codec.Number(p, &u.TriedBelow)
	if version9 {
		p.Fixed(u.BadKey[:])
		p.Flags(&u.Shelved)
	}
}

func (v *move) pack(p *codec.Packer) {
	codec.Number(p, &v.Former)
	codec.Number(p, &v.FormerLeft)
	codec.Number(p, &v.Tombstoned)
	codec.Number(p, &v.Since)
	codec.Number(p, &v.Tie)
	codec.Number(p, &v.Left)
	codec.Number(p, &v.Vouched)
	codec.Number(p, &v.LastQuestion)
	codec.Number(p, &v.Denied.Host)
	codec.Number(p, &v.Denied.Epoch)
	codec.Number(p, &v.Denied.Seq)
	codec.Number(p, &v.Denied.Rev)
	activated, fromVersion7 := v.Activation != activation{}, v.Activation.Seq != 0 || v.Confirmed != 0 || v.Hops != 0
	ends := v.Until != 0
	p.Flags(&v.Dated, &v.Settling, &v.Returned, &v.Named, &activated, &v.JudgedMany, &v.Unplaced, &fromVersion7, &ends)
	if ends {
		codec.Number(p, &v.Until)
	}
	if activated {
		codec.Number(p, &v.Activation.At)
		codec.Number(p, &v.Activation.From)
	}
	if fromVersion7 {
		codec.Number(p, &v.Confirmed)
		codec.Number(p, &v.Hops)
		codec.Number(p, &v.Activation.Seq)
	}
}

func (b *ban) pack(p *codec.Packer) {
	withheld := b.Withheld != 0
	p.Flags(&b.TakenDown, &b.WithHost, &withheld)
	if withheld {
		codec.Number(p, &b.Withheld)
	}
	codec.Length(p, &b.Hosts)
	for i := range b.Hosts {
		p.Text(&b.Hosts[i])
	}
}
