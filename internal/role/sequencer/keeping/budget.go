package keeping

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

const (
	// refusalStands outlasts the keeper's pause between two tries.
	refusalStands = 5 * time.Second
	// Files that wait for the archive take one part in so many of the stores, which the window needs while the bucket is away.
	waitingPart = 16
)

// keptRefusals remembers what the budget has lately refused, for the warning. It is safe for concurrent use.
type keptRefusals struct {
	file, rewrite atomic.Pointer[time.Time]
	patterns      atomic.Pointer[model.Patterns]
}

func isRecent(refusal *atomic.Pointer[time.Time]) bool {
	at := refusal.Load()
	return at != nil && time.Since(*at) < refusalStands
}

// keptRoom gives how the files of a list stand to their budget.
func (l *Leader) keptRoom(list *control.KeptList) model.KeptRoom {
	summary, segments := l.State.Summary(), l.State.SumSegments()
	d := plan.Division{Capacity: plan.Capacity(summary.View, l.Contacts.Vitals), Age: l.Upkeep.Age(summary), Stay: l.Retention()}
	d.Replaced = summary.Replaced.KeptOnStores
	if summary.Bounds.Trimmed > 0 { // it has had its time to grow, though a quiet relay's may be empty now
		d.Age = summary.Now
	}
	d.Asked = l.maxKept()
	for kind := range l.State.Catalog().Kinds {
		if !kind.Kept {
			d.Events += kind.Bytes
		}
	}
	if summary.Archive != 0 {
		d.Stay = l.Stay()
		d.InBucket = list.OnStores == 0 || list.OnStores < list.Size // it may yet refuse them
	}
	d.Projected = summary.LiveRate.Takes(d.Stay, segments.Bytes, segments.Events)
	return d.KeptRoom().Of(list.Size, list.DigestSize).During(&list.Keeping)
}

// maxKept is the largest that any member has been given, or 0.
func (l *Leader) maxKept() (asked int64) {
	for _, n := range l.State.Summary().View.Nodes {
		asked = max(asked, l.Contacts.Vitals(n.ID).MaxKept)
	}
	return asked
}

// knowsRoom is false until a store has stated its size to this leader. Until then keptRoom may have no limit.
func (l *Leader) knowsRoom() bool {
	return plan.Capacity(l.State.Summary().View, l.Contacts.Vitals) > 0
}

// admitKept refuses a file that is to wait for the bucket, or for room.
func (l *Leader) admitKept(d *control.KeptDraft) error {
	list := l.State.Kept(control.KeptQuery{})
	drafted, added := l.State.KeptDrafted(d.Along)
	mayWait := plan.Capacity(l.State.Summary().View, l.Contacts.Vitals) / waitingPart
	if !d.Follows {
		mayWait /= 2 // or else a purge or an import would hold up backfills
	}
	freesRoom := d.Replaces && !d.Archived
	draining := d.Follows && l.Upkeep.KeptFilesMove() // a new bucket takes long to get what the stores have
	if !freesRoom && !draining && list.OnStores < list.Size && list.OnStores+drafted > mayWait {
		return control.ErrNoRoomToKeep
	}
	// The keeper itself fits digests and the log's files to the room, and the deaths in those must be kept whatever they take.
	room, imports := l.keptRoom(list), !d.Follows && !d.Replaces && !d.Optional
	backedUp := d.Oldest != 0 && l.State.Summary().Replaced.Newest.Names(d.Oldest)
	if backedUp && !room.TakesRewritten(drafted+2*int64(d.Size)) { // an erasure must still be able to write a copy of it
		l.refusals.rewrite.Store(new(time.Now()))
		return control.ErrNoRoomToKeep
	}
	if imports && !room.TakesImported(&list.Keeping, added+int64(d.Size)) {
		l.refusals.file.Store(new(time.Now()))
		return control.ErrNoRoomToKeep
	}
	return nil
}

// refetchUnkept has the accounts owe their records that were left out at the budget, once it has room. An import goes first.
func (l *Leader) refetchUnkept() error {
	list := l.State.Kept(control.KeptQuery{})
	if _, importing := list.Patterns(); list.Unkept == 0 || len(importing) > 0 || !l.knowsRoom() {
		return nil
	}
	count := l.keptRoom(list).Refetches(l.State.SumHosts().Accounts, int64(l.State.DebtCount()))
	if count == 0 {
		return nil
	}
	dids, err := l.State.ListUnkept(&control.Page{Limit: int(min(count, control.MaxPage))})
	if err != nil {
		return err
	}
	_, err = l.keep(l.Ctx, storage.KeepCommand{Change: &control.KeptChange{Epoch: list.Epoch, Owed: dids}})
	return err
}

// restartSecondImport frees the room of an unfinished second copy, if the feed has stopped for it.
func (l *Leader) restartSecondImport() error {
	list := l.State.Kept(control.KeptQuery{})
	if !list.HasSecondCopy() || !plan.StoppedForRoom(l.State.Summary().View) {
		return nil
	}
	l.Log.Warn("an import of kept records gives its room to the feed, and begins again")
	patterns, _ := list.Patterns()
	_, err := l.keep(l.Ctx, storage.KeepCommand{Scopes: &patterns})
	return err
}

// Warning says what the budget keeps out, or is about to.
func (l *Leader) Warning() string {
	list := l.State.Kept(control.KeptQuery{})
	if len(list.Scopes) == 0 {
		return ""
	}
	room := l.keptRoom(list)
	var effects []string
	if isRecent(&l.refusals.file) {
		effects = append(effects, "the import does not fit, so its backfills get 503")
	}
	if patterns := l.refusals.patterns.Load(); patterns != nil && len(*patterns) > 0 {
		effects = append(effects, "the import of "+patterns.String()+" is refused, since it does not fit")
	}
	switch {
	case list.Unkept > 0 && !room.MayRefetch():
		effects = append(effects, fmt.Sprintf("backfills lack new records of %d accounts until there is room to fetch those again", list.Unkept))
	case room.IsFull():
		effects = append(effects, "new ones are left out of backfills")
	case room.IsShort():
		effects = append(effects, "new ones will soon be left out of backfills")
	}
	summary := l.State.Summary()
	replaced, redactions := summary.Replaced.KeptOnStores, summary.Bounds.Redactions
	crowded := room.Stores != 0 && room.Budget == room.Stores && replaced > room.Budget/2
	mayNotErase := redactions.Erased < redactions.Made && !room.TakesRewritten(room.Records)
	if crowded || replaced > 0 && (mayNotErase || isRecent(&l.refusals.rewrite)) {
		effects = append(effects, humanize.Bytes(uint64(replaced))+" more stay until their backups are a retention old, which can hold up purges and erasures")
	}
	if len(effects) == 0 {
		return ""
	}
	budget, advice := humanize.Bytes(uint64(room.Budget)), "raise --max-kept, add room or keep less"
	if l.maxKept() == 0 {
		budget += fmt.Sprintf(" (what the stores have beside a window of %s)", l.Retention())
		advice = "give --max-kept, lower --retention, add room or keep less"
	}
	return fmt.Sprintf("kept records take %s of their budget of %s, and %s: %s",
		humanize.Bytes(uint64(list.Size)), budget, strings.Join(effects, ", and "), advice)
}

// Status is nil if nothing is kept.
func (l *Leader) Status(unlistedHosts int64) *control.RecordsStatus {
	list := l.State.Kept(control.KeptQuery{})
	kept, importing := list.Patterns()
	if len(kept) == 0 {
		return nil
	}
	return &control.RecordsStatus{
		Kept: kept, Importing: importing, Imported: list.Import.Accounts, Rows: list.Rows, Bytes: list.Size,
		Budget: l.keptRoom(list).Budget, Unkept: list.Unkept,
		Behind: list.Bounds.Count(list.Seq, list.Bounds.Head), Lacking: model.Lack{Hosts: unlistedHosts, Accounts: int64(l.State.DebtCount())},
	}
}
