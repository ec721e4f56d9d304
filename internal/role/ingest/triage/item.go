package triage

import (
	"errors"
	"hash/maphash"
	"iter"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/prefetch"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/window"
)

// ItemOverhead is the memory that an item takes beyond its frame.
const ItemOverhead = 768

// Item is one event on its way to a batch, or a bare change of position.
type Item struct {
	Source *Source
	// Event is nil if there is nothing to claim.
	Event *event.Event
	// Frame holds the memory that Event points into, until the item is packed or refused.
	Frame *[]byte
	// Position is the stream's position once this event is dealt with.
	Position model.StreamPosition
	Read     time.Time
	Cost     int // in bytes
	// Admitted is when it left the queue of hosts. Bulk says that it had to pass the window then, as its Class.
	Admitted time.Time
	Bulk     bool
	Class    window.Class
	// Gathered says that it waits for a poll of the directory as if it had been read only then.
	Gathered bool
	// Limited says that it waited there for a limit on its own host, and not for the relay.
	Limited bool
	// Queued is how long it waited there for this node alone.
	Queued time.Duration
	// Err is why the event is refused.
	Err error

	key  sig.Key // to verify with
	head verify.Head

	account, commit uint64 // keyed hashes of its DID and its commit

	line   *line
	serial uint64
	stage  stage
	// buffered means that Cost is charged to the waiting buffer, and no longer to the Reader.
	buffered  bool
	rejected  bool  // by the sequencer
	completed bool  // its host has been asked for the records that it lacks
	repeated  bool  // its rev has been claimed before
	passed    bool  // it is set aside, and so no longer in the ledger
	shelved   bool  // its frame is stored
	again     bool  // it was set aside, and has been read again
	early     bool  // the directory named another host for longer than it ever lags
	mislaid   bool  // it is refused, and may not be read again in its turn
	mismatch  error // why the account's identity speaks against the event
	badKey    sig.Key
	deniedAt  time.Time // when the directory first answered against it

	// An unfinished item is a link in its source's ledger.
	prev, next *Item
	before     model.StreamPosition
}

type stage uint8

const (
	unchecked  stage = iota // no identity is known yet
	mismatched              // the known identity speaks against it
	verifying
	ready // to be claimed, or refused if Err is set
)

func (s stage) needsIdentity() bool { return s == unchecked || s == mismatched }

// Hash spares the core some work, if it is called before Arrive, from any goroutine.
func (it *Item) Hash() {
	if it.account == 0 {
		it.account, it.commit = hashOf(it.Event.DID), maphash.Bytes(hashSeed, it.Event.Commit[:])
	}
}

// Fetched yields items whose memory has been asked for ahead. In a backlog they have long left the processor's cache.
func (c *Core) Fetched(items []*Item) iter.Seq[*Item] {
	return func(yield func(*Item) bool) {
		for some := range slices.Chunk(items, fewestItems) {
			for _, it := range some {
				prefetch.Value(it)
			}
			for _, it := range some {
				prefetch.Value(it.Event)
				prefetch.Value(it.Source)
				prefetch.Value(it.line)
				prefetch.Value(c.claimed.slot(it))
			}
			for _, it := range some {
				if it.Event != nil {
					prefetch.Text(it.Event.DID)
				}
			}
			for _, it := range some {
				if !yield(it) {
					return
				}
			}
		}
	}
}

// Verify checks a group that NextChecks returned. Call it from any goroutine,
// and then hand each item to Verified.
func Verify(group []*Item, check func([]verify.Job, time.Time), now time.Time) {
	for _, it := range group {
		prefetch.Value(it)
	}
	jobs := make([]verify.Job, len(group))
	for i, it := range group {
		prefetch.Value(it.Event)
		jobs[i] = verify.Job{Event: it.Event, Key: it.key, Whole: !it.completed}
	}
	check(jobs, now)
	for i, it := range group {
		it.head, it.Err = jobs[i].Head, jobs[i].Err
	}
}

func (it *Item) isRefused() bool { return it.stage == ready && it.Err != nil }

func (it *Item) signed() bool {
	return it.Event.Kind == event.Commit || it.Event.Kind == event.Sync
}

var claimKinds = [...]model.ClaimKind{
	event.Commit:   model.ClaimCommit,
	event.Sync:     model.ClaimSync,
	event.Identity: model.ClaimIdentity,
	event.Account:  model.ClaimAccount,
}

// Claim describes an item of a batch to the sequencer.
func (it *Item) Claim() model.Claim {
	ev := it.Event
	claim := model.Claim{
		Kind: claimKinds[ev.Kind], DID: ev.DID, HostSeq: ev.Seq,
		Host: it.Source.ID, Assignment: it.Source.Assignment, Epoch: it.Position.Epoch,
	}
	switch {
	case it.Err != nil:
		claim.Kind, claim.Reason, claim.Head.Rev = model.ClaimRefusal, Describe(it.Err), ev.Rev
		if run, several := errors.AsType[refusedRun](it.Err); several {
			claim.Since = run.last
		}
		if it.mislaid && errors.Is(it.Err, verify.ErrSignature) {
			claim.Key = it.badKey
		}
	case it.signed():
		claim.Key, claim.Since, claim.PrevData = it.key, ev.Since, ev.PrevData
		claim.Head = model.Head{Rev: it.head.Rev, Commit: it.head.Commit, Root: it.head.Root}
		if !ev.Time.IsZero() && (model.IsCounter(ev.Rev) || ev.Time.Sub(ev.Rev.Time()) > time.Second) {
			claim.Time = ev.Time.UnixMicro()
		}
	default:
		if !ev.Time.IsZero() {
			claim.Time = ev.Time.UnixMicro()
		}
		if ev.Kind == event.Account {
			claim.Status = model.Status{Inactive: !ev.Active, Reason: ev.Status}
		}
	}
	return claim
}

// refusal is a reason to refuse an event that is sound in itself.
type refusal struct{ label, text string }

func (r refusal) Error() string { return r.text }

// refusedRun is the refusal of an event, and of its account's later ones up to a rev.
type refusedRun struct {
	error
	last tid.TID
}

func (r refusedRun) Unwrap() error { return r.error }

var (
	errUnknownDID   = refusal{"unknown_did", "the directory has no host and key for the account"}
	errWrongHost    = refusal{string(model.WrongHost), model.WrongHostReason}
	errWasElsewhere = refusal{string(model.WrongHost), "the directory named another host for the account when this was sent"}
	errNotReplayed  = refusal{"not_replayed", "an event that had waited for the directory could not be read again"}
	errTakenDown    = refusal{string(model.TakenDown), "the account is taken down"}
	errNoDocument   = refusal{"unresolved", "the account's did:web document could not be fetched"}
)

// Label returns one of a few fixed words for why an event was refused.
func Label(err error) string {
	if r, ok := errors.AsType[refusal](err); ok {
		return r.label
	}
	return verify.Reason(err)
}

const maxDescription = 200

// Describe returns the reason as a short text. It may quote the host.
func Describe(err error) string {
	text := err.Error()
	return text[:min(len(text), maxDescription)]
}

// Waits reports whether the item waits for the directory, or has.
func (it *Item) Waits() bool { return it.buffered }

// Arrived is the moment after which the directory's feed must be read for the item.
func (it *Item) Arrived() time.Time {
	if it.Gathered {
		return it.Admitted
	}
	return it.Read
}
