package storage

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// KeepCommand is a step in the keeping of records. Exactly one of its actions is set.
type KeepCommand struct {
	Scopes *model.Patterns     `cbor:",omitempty"` // disjoint, and not empty
	Wishes model.KeepWishes    `cbor:",omitempty"` // alone or with Scopes, from Version7 on
	Stop   bool                `cbor:",omitempty"`
	Owing  bool                `cbor:",omitempty"`
	Begin  *control.KeptDraft  `cbor:",omitempty"`
	Stores []model.NodeID      `cbor:",omitempty"` // goes with Begin
	Seal   model.ExtentID      `cbor:",omitempty"`
	Shed   *Shedding           `cbor:",omitempty"`
	Change *control.KeptChange `cbor:",omitempty"`
	GiveUp []model.ExtentID    `cbor:",omitempty"` // from Version7 on
}

// keeping is all that the state has of kept records.
type keeping struct {
	model.Keeping
	Drafts []keptDraft
	Wishes model.KeepWishes `cbor:",omitempty"` // it is replaced, never edited
	// Uploading are the objects that have uploads.
	Uploading []model.Segment `cbor:",omitempty"`

	tiers [model.TopTier + 1]keptTier
	keptSums
	unlisted map[string]bool // for WasUnkept
}

type keptDraft struct {
	control.KeptDraft
	ID     model.ExtentID
	Writer model.NodeID
	Begun  time.Duration
}

func (m *Machine) loadKept() error {
	m.kept = keeping{keptSums: newKeptSums()}
	defer m.sumKept()
	return errors.Join(
		m.DB.Get(ledger.KeepingRow.Key(), ledger.Into(&m.kept)),
		ledger.EachRow(m.DB.Reader, ledger.KeptFiles.Key(), nil, func(_ []byte, f *model.KeptFile) bool {
			m.kept.tiers[f.Tier] = append(m.kept.tiers[f.Tier], *f)
			m.kept.count(f, +1)
			return true
		}),
	)
}

// settleKept ends a change of the files. In the middle of one, some are missing from the sums.
func (m *Machine) settleKept() {
	m.sumKept()
	m.storeKept()
}

func (m *Machine) storeKept() { m.Write.Blind.Set(ledger.KeepingRow.Key(), codec.Marshal(&m.kept)) }

// Keeping is for the other parts of the state, which must not modify it.
func (m *Machine) Keeping() *model.Keeping { return &m.kept.Keeping }

// Keep returns the extent that Begin has issued.
func (m *Machine) Keep(c *KeepCommand) (issued model.Extent, err error) {
	defer m.settleKept()
	if c.Wishes != nil || c.Stop {
		m.kept.Wishes = c.Wishes
	}
	switch {
	case c.Scopes != nil:
		m.changeScopes(*c.Scopes)
	case c.Stop:
		m.setScopes(nil, nil, false)
	case c.Owing:
		m.kept.Owing = len(m.kept.Scopes) > 0
	case c.Begin != nil:
		return m.beginKept(*c.Begin, c.Stores)
	case c.Seal != 0:
		err = m.sealKept(c.Seal)
	case c.Shed != nil:
		m.shed(c.Shed)
	case c.Change != nil:
		err = m.changeKept(c.Change)
	case len(c.GiveUp) > 0:
		m.setGivenUp(c.GiveUp, true)
	}
	return issued, err
}

// setScopes begins an import of the patterns, but for those that a whole one among some scopes covers.
// If it carries, the rows that are kept of the others stay until that ends.
func (m *Machine) setScopes(patterns model.Patterns, sound []model.Scope, carries bool) {
	earlier := slices.Concat(m.kept.Former, m.kept.Scopes)
	k, now := &m.kept, max(m.Totals.NextMicros-1, model.FirstLogRow)
	if len(k.Former) == 0 {
		k.Intact = max(k.Intact, k.Purged, k.Purging)
	}
	if carries {
		m.abandonImport()
	}
	m.nextEpoch()
	m.skipImported()
	k.Scopes, k.Import = nil, model.ImportProgress{}
	k.Widens = false
	m.Write.Blind.DeleteRange(ledger.Imports.Key(), (ledger.Imports + 1).Key())
	stay := 0
	for _, pattern := range patterns {
		scope := model.Scope{Pattern: pattern, Epoch: k.Epoch, Floor: k.Imported + 1, Since: now}
		if now == model.FirstLogRow {
			scope.Born = m.At.UnixMicro()
		}
		if i := slices.IndexFunc(sound, func(s model.Scope) bool { return s.Whole && model.Patterns{s.Pattern}.Cover(pattern) }); i >= 0 {
			scope, stay = sound[i], stay+1
			scope.Pattern = pattern
		}
		k.Scopes = append(k.Scopes, scope)
	}
	k.Imported++ // so that no earlier row's seq is a cursor of the new scopes
	if slices.ContainsFunc(sound, func(s model.Scope) bool { return !slices.Contains(k.Scopes, s) }) {
		k.Narrowed = k.Epoch
	}
	_, importing := k.Patterns()
	k.Former = nil
	for _, s := range earlier {
		if carries && s.Whole && (importing.Cover(s.Pattern) || slices.ContainsFunc(importing, model.Patterns{s.Pattern}.Cover)) {
			k.Former = append(k.Former, s)
		}
	}
	if stay+len(k.Former) == 0 {
		for _, f := range slices.Backward(slices.Concat(k.tiers[:]...)) {
			m.removeKept(f)
		}
		k.Broken, k.Seq, k.Through, k.Owing, k.Unfit = k.Epoch, m.Totals.Head, now, false, 0
		k.Marked = 0
		m.forgetUnkept()
	}
	if len(k.Former) == 0 {
		k.Gap, k.Intact, k.LacksDeaths = 0, 0, false
	}
}

// abandonImport removes the files of one that is under way. No client has had their rows, which would pass for a former scope's.
func (m *Machine) abandonImport() {
	k := &m.kept
	i := slices.IndexFunc(k.Scopes, func(s model.Scope) bool { return !s.Whole })
	for _, f := range slices.Backward(slices.Concat(k.tiers[:]...)) {
		if i >= 0 && f.Imported() && f.Last > k.Scopes[i].Floor {
			m.removeKept(f)
		}
	}
}

// nextEpoch keeps up with the ids of extents, whose jump after a restore thus leaves every earlier epoch behind.
func (m *Machine) nextEpoch() {
	m.kept.Epoch, m.kept.Purging = max(m.kept.Epoch, uint64(m.Totals.LastExtent))+1, 0
}

// skipImported keeps the seqs of imports up with the clock. A cursor from a history that is gone thus lies before all new rows.
func (m *Machine) skipImported() {
	const microsPerRow, most = 4, model.FirstLogRow / 10 * 9
	row := (m.At.UnixMicro() - model.FirstLogRow) / microsPerRow
	if m.Reached(model.Version7) { // the two lines meet in October 2026, and the steeper lasts until 2049
		const meeting = 1_792_000_000_000_000
		row = max(row, (meeting-model.FirstLogRow)/microsPerRow+(m.At.UnixMicro()-meeting)*(model.ImportRate/1e6))
	}
	m.kept.Imported = max(m.kept.Imported, min(row, most))
}

// jumpKept remembers what a jump has undone for longer than the window does, since the cursors of backfills outlast that.
func (m *Machine) jumpKept(j model.Jump) {
	k := &m.kept
	if len(k.Scopes) == 0 {
		return
	}
	if j.Back {
		k.Undone = append(slices.Clone(k.Undone), model.SeqRange{After: max(j.FromMicros, model.FirstLogRow), Last: j.UntilMicros - 1})
	}
	if len(k.Undone) > model.MaxJumps {
		k.Undone[1].After, k.Undone = min(k.Undone[0].After, k.Undone[1].After), k.Undone[1:]
	}
	m.skipImported()
	m.storeKept()
}

// breakKept has the deaths of some files applied again, although a purge may have passed their seqs.
func (m *Machine) breakKept(added []model.KeptFile) {
	m.nextEpoch()
	m.kept.Broken = m.kept.Epoch
	clean := m.kept.Through
	for _, f := range added {
		clean = min(clean, f.After)
	}
	for _, tier := range m.kept.tiers {
		for i := range tier {
			if f := &tier[i]; f.Clean > clean {
				m.kept.count(f, -1)
				f.Clean = clean
				m.kept.count(f, +1)
				m.Write.Blind.Set(keptKey(f), codec.Marshal(f))
			}
		}
	}
}

func (m *Machine) importAgain(carries bool) {
	patterns, _ := m.kept.Patterns()
	if m.kept.Widens { // that may not fit, and is begun anew afterwards
		patterns, _ = m.kept.beforeWidening()
	}
	m.setScopes(patterns, nil, carries)
}

// skipEvents gives up those that no file has yet. The rows stay, for the accounts that have not written since.
func (m *Machine) skipEvents() {
	k := &m.kept
	k.Gap = cmp.Or(k.Gap, k.Through)
	m.importAgain(true)
	k.Seq, k.Through = m.Totals.Head, k.Scopes[0].Since
	if len(k.Former) > 0 {
		k.Intact = k.Through
	}
}

// endFormer comes with the last step of an import, which has taken what it needs of their rows.
func (m *Machine) endFormer() {
	k := &m.kept
	m.nextEpoch()
	k.Former, k.Gap, k.Intact, k.LacksDeaths, k.Narrowed = nil, 0, 0, false, k.Epoch
	for _, f := range slices.Backward(slices.Concat(k.tiers[:]...)) {
		if !k.Needs(&f) {
			m.removeKept(f)
		}
	}
}

func (m *Machine) changeKept(c *control.KeptChange) error {
	k := &m.kept
	if c.Epoch != k.Epoch || c.Followed != nil && c.Followed.After != k.Seq || c.Imported != nil && c.Imported.Step != k.Import.Step+1 || !m.canSwapKept(c) {
		return control.ErrKeepingMoved
	}
	m.swapKept(c)
	m.setGivenUp(c.Found, false)
	m.noteUnkept(c)
	k.Lacked.Accounts += int64(len(c.Owed)) // their debts may be paid before the keeper has seen them
	k.LacksDeaths = k.LacksDeaths || c.LacksDeaths && len(k.Former) > 0
	if c.Gap != 0 {
		k.Gap = min(cmp.Or(k.Gap, c.Gap), c.Gap)
		for _, f := range c.Remove {
			if f.Tier == 0 {
				k.Intact = max(k.Intact, f.Last)
			}
		}
		m.nextEpoch() // rows that are being carried were chosen without it
	}
	switch k.Unfit, k.Marked = k.Unfit+c.Unfit, k.Marked+c.Marked; {
	case c.Again && c.Followed != nil:
		m.skipEvents()
	case c.Lost, c.Again:
		m.importAgain(c.Again)
	case k.losesRows(c):
		m.importAgain(true)
	case c.Refuse != 0 && k.Widens:
		m.refuseWidening(c.Refuse)
	case c.Purge != 0:
		if c.Broken {
			m.breakKept(nil)
		}
		k.Purging = c.Purge
	case c.Checked != nil:
		k.Checked = *c.Checked
	case c.Broken:
		m.breakKept(c.Add)
		k.LostAccounts, k.LostThrough = k.LostAccounts+c.LostAccounts, k.Through
	case c.Followed != nil:
		unseen := model.Lack{Accounts: k.Lacked.Accounts - c.Followed.Earlier.Accounts}
		k.Seq, k.Through, k.Lacked = c.Followed.Last, c.Followed.Through, c.Followed.Lacked.Or(unseen)
	case c.Imported != nil:
		k.Import, k.Imported, k.Scopes = c.Imported.ImportProgress, c.Imported.Last, slices.Clone(k.Scopes)
		for _, did := range c.Imported.Begun {
			m.Write.Blind.Set(ledger.Imports.ByName(did), nil)
		}
		for _, did := range c.Imported.Ended {
			m.Write.Blind.Delete(ledger.Imports.ByName(did))
		}
		for i := range k.Scopes {
			k.Scopes[i].Whole = k.Scopes[i].Whole || c.Imported.Done
		}
		k.Widens = k.Widens && !c.Imported.Done
		if c.Imported.Done && len(k.Former) > 0 {
			m.endFormer()
		}
	}
	return nil
}

// tendKept follows each tick. The window waits for nobody, so events may expire before they are in a file.
func (m *Machine) tendKept(retention time.Duration) {
	overtaken := len(m.kept.Scopes) > 0 && m.Totals.Trimmed > m.kept.Seq
	if overtaken && m.Reached(model.Version7) {
		m.skipEvents()
	} else if overtaken {
		m.importAgain(false)
	}
	if settled := m.expireKeptUploads(retention); m.expireKeptDrafts() || settled || overtaken {
		m.settleKept()
	}
}

// PendingImports returns a page of the accounts that the import has yet to fetch, from behind a DID.
func (q Queries) PendingImports(after string) (dids []string, err error) {
	if err = q.m.Flush(); err == nil {
		err = q.m.DB.Scan(ledger.Imports.Key(), append([]byte(after), 0), func(did, _ []byte) (bool, error) {
			dids = append(dids, string(did))
			return len(dids) < control.MaxPage, nil
		})
	}
	return dids, err
}

// KeepWishes are none before Version7.
func (q Queries) KeepWishes() model.KeepWishes {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return q.m.kept.Wishes
}
