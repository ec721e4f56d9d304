package ledger

import (
	"encoding/binary"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
)

// Table is the first byte of a key. Numbers in keys are big-endian.
type Table byte

const (
	Accounts     Table = 'a'      // DID: account, until its range has a file
	Journal      Table = kv.Queue // position: changed accounts
	RangesRow    Table = 'G'      // the accounts' files
	Arrivals     Table = 'A'      // number: DID
	HostProgress Table = 'c'      // host id: hostProgress
	DebtReviews  Table = 'b'      // log time, DID: nothing
	Debts        Table = 'd'      // DID: the records that it owes to consumers
	Copied       Table = 'C'      // DID: the model.Head of the records that consumers have, if that is not the account's
	Outdated     Table = 'D'      // DID: nothing, until the log says that its kept records are
	ListedCopies Table = 'L'      // DID: the model.Head of its kept records, until the feed has one
	Unproved     Table = 'X'      // DID: nothing, from a change that may have outdated its kept records until its entry opens
	Spared       Table = 'Z'      // DID: nothing, from a gap in the kept files that it may have written in until its entry opens
	Unkept       Table = 'N'      // DID: nothing, from when the budget leaves a record out until its records are owed
	Headless     Table = 'V'      // DID: the model.HostID that has it with no known head, until records are kept
	Debtors      Table = 'k'      // host id, DID: nothing
	SetAside     Table = 'Y'      // host id, DID: model.SetAside
	Evicted      Table = 'E'      // host's name, 0, DID: nothing
	Rehoming     Table = 'H'      // host's name: nothing, while it has been added and has evicted accounts
	Extents      Table = 'e'      // extent id: Row
	Changes      Table = 'f'      // period, DID: model.Identity
	TotalsRow    Table = 'g'      // totals
	Hosts        Table = 'h'      // host id: hostSettings
	Homes        Table = 'i'      // host id, DID: nothing
	Held         Table = 'l'      // host id, DID: nothing
	KeepingRow   Table = 'K'      // how the kept records stand
	KeptFiles    Table = 'F'      // tier and last seq: model.KeptFile
	Imports      Table = 'I'      // DID: nothing, while their import has yet to fetch it
	Amendments   Table = 'M'      // log time, DID: nothing; the directory changed its host or key then
	Marks        Table = 'm'      // host id, DID: nothing
	Nodes        Table = 'n'      // node id: nodeRow
	Owed         Table = 'j'      // log time, DID: nothing; an #identity is due then
	Withheld     Table = 'W'      // log time, DID: nothing; a status has waited too long for its host by then
	Stranded     Table = 'S'      // log time, DID: nothing; its stranded commits are to be tried again then
	Turns        Table = '<'      // log time, DID: nothing; its host may be read again for it then
	Overdue      Table = '!'      // log time, DID: nothing; it may have stood at a gap for too long by then
	Shelved      Table = '>'      // log time, DID: nothing; some of its shelved frames expire then
	Leads        Table = '='      // host id, DID: nothing, while that host has a shelved commit of an account that is elsewhere, and unread
	Order        Table = 'o'      // last seq: model.OrderRecord
	Parked       Table = 'p'      // DID, 0 or for a stranded one 1, since, rev, kind: parkedCommit; or for a shelved one DID, 2, host id, seq
	PolicyRow    Table = 'q'      // policy
	QuietSpans   Table = 'Q'      // model.FilterID: its model.QuietSpans
	Releasing    Table = '+'      // DID: 1, while its parked commits go out in steps
	Redactions   Table = 'r'      // number: model.Redaction
	RedactedTo   Table = '~'      // DID: the Unix microseconds up to which a lost history may have relayed what is now redacted
	Rulings      Table = 'R'      // stamp: model.Ruling
	Rejected     Table = 'x'      // branch: the model.RulingStamp up to which an operator has rejected its rulings
	Acts         Table = 'T'      // time, newest first: model.Act
	Segments     Table = 'w'      // last seq: model.Segment
	Notices      Table = 'u'      // DID: the times of its earlier notices
	Chunks       Table = 's'      // last seq: Chunk
	Takedowns    Table = 't'      // DID: nothing
	Unshown      Table = 'U'      // last seq: a model.SeqRange of pieces
	BackupsRow   Table = 'P'      // storage.Backups
	Replaced     Table = 'B'      // extent id: storage.ReplacedFile
	Grants       Table = 'y'      // kind and name: model.Grant
	Usage        Table = 'z'      // day, in a ring: the day, and its access.Page
	ExportsRow   Table = '$'      // each large model.ExportTally, by its total's name
	VersionRow   Table = 'v'      // model.ClusterVersion
)

func (t Table) Key() []byte { return []byte{byte(t)} }

func (t Table) ByName(name string) []byte { return append(t.Key(), name...) }

func (t Table) ByNumber(n uint64) []byte { return append(t.Key(), Number(n)...) }

func (t Table) ByHost(host model.HostID, did string) []byte {
	return append(t.ByNumber(uint64(host)), did...)
}

// CutHost splits what follows the table in a key of ByHost.
func CutHost(rest []byte) (host model.HostID, did string) {
	return model.HostID(binary.BigEndian.Uint64(rest)), string(rest[8:])
}

func Number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// Into returns a function that decodes a value into row.
func Into(row any) func([]byte) error {
	return func(value []byte) error { return codec.Unmarshal(value, row) }
}

// EachRow decodes rows in key order until visit returns false.
func EachRow[Row any](r kv.Reader, prefix, from []byte, visit func(rest []byte, row *Row) bool) error {
	return r.Scan(prefix, from, func(rest, value []byte) (bool, error) {
		row := new(Row)
		if err := codec.Unmarshal(value, row); err != nil {
			return false, err
		}
		return visit(rest, row), nil
	})
}

func StoreRows[ID ~uint64, Row any](w kv.Changes, t Table, rows map[ID]*Row, dirty map[ID]bool) {
	for id := range dirty {
		if row := rows[id]; row != nil {
			w.Set(t.ByNumber(uint64(id)), codec.Marshal(row))
		} else {
			w.Delete(t.ByNumber(uint64(id)))
		}
	}
	clear(dirty)
}
