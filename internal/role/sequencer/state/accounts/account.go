package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// account is the stored form of model.Account. Its invariants are in settle.go.
type account struct {
	Identity model.Identity
	Resolved int64 // Unix seconds

	Told   told
	Seen   seen
	Ahead  Ahead
	Parked parking
	// Stranded needs Version8.
	Stranded stranding
	Unread   []unread
	Turn     turn // it needs Version9
	// Overdue is the log time at which consumers hear that it stands at a gap, until then. It needs Version9.
	Overdue time.Duration
	Place   filing
	Ban     ban
	Move    move
	Note    note
	// Earlier has the hosts that the directory has named before, whether or not the account was read there.
	Earlier model.Trail
	// LeftKeys has the keys under which it left them. Only the rules of Version6 read it.
	LeftKeys model.Trail
	// Established says that it is too old to be one of a flood, so that no host's limit holds it after a move.
	Established bool
	// Untraced says that a lookup must bring its past before any of its events is judged.
	Untraced bool
}

// told is what consumers have, from the feed or from listRepos.
type told struct {
	Head    model.Head
	Silence model.Silence
	// Listed is what listRepos shows until there is a Head.
	Listed model.Listed
	// ListsImport keeps what listsImport said before a move.
	ListsImport bool
	Status      model.Status
	StatusSeq   model.Seq // 0 until an #account has told the status
	// Paused says that Status looks like model.Absent only because its host gave no reason.
	Paused bool
	// Broken says that they may lack something of Head, so the chain goes on with a #sync.
	Broken      bool
	OldIdentity bool
	// Unheard is a recent rev from before the chain began: a refused commit's, and later the since of its first.
	Unheard tid.TID
	// Rebuilt says that the chain has gone on in a later stream of the same host since then.
	Rebuilt bool
	// Redacted is a rev above Head through which a history that was lost has redacted them. Their host sends those again.
	Redacted tid.TID
	// Withheld are revs above Head that such a history has kept from them during takedowns. It needs Version7.
	Withheld []model.RevSpan
}

// seen is what the host that the directory names has shown.
type seen struct {
	// Question is nonzero while the rest may be out of date. Each cause gives it a new number, and only an answer to that number ends it.
	Question uint64
	Status   model.Status
	// StatusUnknown says that the host has not been read for a time, so Status may keep the account inactive, but not call it active.
	StatusUnknown bool
	Hint          model.Hint
	// HintDue is the log time at which consumers hear of a withheld status, until then. It needs Version8.
	HintDue time.Duration
	// HeadHidden says that the host has shown the account as inactive, and so with no head, since that was last compared.
	HeadHidden bool
	// Rev is the highest that it has shown and that is neither told nor parked, and Refused that of its last event, if that was refused.
	Rev, Refused        tid.TID
	Course              course
	ListedAt, StalledAt int64 // Unix seconds: when its list first showed Rev, if it did, and when its stream stalled
	// LastCommit and LastNotice are its newest events of each sort that were relayed.
	LastCommit, LastNotice sighting
	// NoticeEnds says that LastNotice called it inactive. It needs Version7.
	NoticeEnds bool
}

// course says whether consumers can be taken to the host's head. If not, they are told that the account is desynchronized.
type course uint8

const (
	following course = iota
	// stalled: the host's stream does not bring its head, and may yet.
	stalled
	// rewound: the host's head is not above the one that was told.
	rewound
)

// sighting places an event in a host's stream.
type sighting struct {
	Host  model.HostID
	Epoch uint32
	Seq   int64
	Time  int64
}

// filing says how the account is counted and indexed.
type filing struct {
	Home      model.HostID // 0 until the host that the directory names has spoken for it
	Held      bool         // it turned up while Home had its limit of accounts
	Uncounted bool         // it is gone, and left out of Home's count
	Silent    bool         // it is among Home's Silent
	Due       bool         // it is among Home's marks
	Arrival   uint64       // its place in listRepos; 0 if it has none
}

type ban struct {
	TakenDown bool
	WithHost  bool
	Hosts     []string // with which it went down
	// Withheld is the highest rev that has been sent of it since. It needs Version7.
	Withheld tid.TID
}

// note is for operators. No rule reads it.
type note struct {
	Text string
	At   int64 // Unix seconds
}

func (a *account) hasHead() bool { return !a.Told.Head.Commit.IsZero() }

// relayed reports whether the feed has had an event of the account.
func (a *account) relayed() bool {
	return a.hasHead() || a.Told.StatusSeq != 0 || a.Seen.LastNotice.Host != 0
}

// onlyListed reports an account whose head and status consumers have from listRepos alone.
func (a *account) onlyListed() bool { return a.Told.Listed.Rev != 0 && a.Told.StatusSeq == 0 }

func (a *account) listable() bool { return a.hasHead() || a.Told.Listed.Rev != 0 }

// known reports whether consumers may have heard of the account.
func (a *account) known() bool { return a.relayed() || a.listable() }

func (a *account) barred() bool { return a.Ban.TakenDown || a.Place.Held }

// flows reports whether the account's commits may go out.
func (a *account) flows() bool { return !a.barred() && a.Identity.Exists() && !a.Seen.Status.Inactive }

// status is what consumers should have been told.
func (a *account) status() model.Status {
	return (&model.Account{
		Identity: a.Identity, TakenDown: a.Ban.TakenDown, Held: a.Place.Held, HostStatus: a.Seen.Status,
		Rewound: a.Seen.Course != following, StatusUnknown: a.Seen.StatusUnknown, Told: a.Told.Status,
	}).Status()
}

func (a *account) export(did string) model.Account {
	told, seen := &a.Told, &a.Seen
	exported := model.Account{
		DID: did, Identity: a.Identity, Resolved: unixOrZero(a.Resolved), Untraced: a.Untraced,
		Head: told.Head, Silence: told.Silence, Listed: told.Listed, StatusSeq: told.StatusSeq, OwesSync: told.Broken, OwesIdentity: told.OldIdentity,
		Relayed:    model.Relayed{Host: seen.LastCommit.Host, Epoch: seen.LastCommit.Epoch, Seq: seen.LastCommit.Seq, Rev: told.Head.Rev},
		HostStatus: seen.Status, StatusUnknown: seen.StatusUnknown, Hint: seen.Hint, Shown: seen.Rev, ShownAt: unixOrZero(seen.ListedAt),
		Refused: seen.Refused != 0, RefusedRev: seen.Refused, Rewound: seen.Course == rewound, Stalled: unixOrZero(seen.StalledAt),
		TakenDown: a.Ban.TakenDown, WithHost: a.Ban.WithHost, DownWith: a.Ban.Hosts, Held: a.Place.Held, Miscounted: a.gone() != a.Place.Uncounted,
		Moved: a.Move.Former != 0, Returned: a.isInDoubt(), Vouched: a.Move.Vouched, Unplaced: a.Move.Confirmed != 0,
		Parked: a.Parked.Count, ParkedRev: a.Parked.Rev, Rereading: a.Parked.Mislaid.Reread > told.Head.Rev,
		Trouble: a.Note.Text, TroubleAt: unixOrZero(a.Note.At),
	}
	if a.Place.Due {
		exported.Mark = seen.Question
	}
	if seen.StatusUnknown {
		exported.Told = told.Status
	}
	if a.Stranded.Doubted != 0 { // they wait for a head as parked ones do
		exported.Returned, exported.Vouched = true, min(a.Move.Vouched, a.Stranded.Doubted-1)
		exported.Parked, exported.ParkedRev = a.Parked.Count+a.Stranded.Count, max(a.Parked.Rev, a.Stranded.Doubted)
	}
	if exported.Returned {
		exported.Back, exported.Unrecorded = a.Move.Since, !a.hasMoved()
	}
	if a.Move.Settling {
		exported.Settling, exported.Undated = a.Move.Since.Time(), !a.Move.Dated && seen.Hint.Withheld()
	}
	return exported
}

func unixOrZero(seconds int64) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(seconds, 0).UTC()
}

func revAt(moment time.Time) tid.TID { return tid.TID(moment.UnixMicro()) << 10 }
