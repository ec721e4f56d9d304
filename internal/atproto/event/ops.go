package event

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
)

// readOps appends to ops. It takes a missing list as empty: inversion shows whether that is true.
func readOps(ops []Op, list cbor.Value) ([]Op, error) {
	count, ok := list.Len()
	if !ok && list != nil {
		return nil, invalid("ops")
	}
	if count > MaxOps {
		return nil, tooLarge("ops", count, MaxOps)
	}
	ops = slices.Grow(ops, count)
	for item := range list.Items() {
		op, err := readOp(item, ops)
		if err != nil {
			return nil, fmt.Errorf("%w: op %d: %w", ErrInvalid, len(ops), err)
		}
		ops = append(ops, op)
	}
	return ops, nil
}

func readOp(item cbor.Value, earlier []Op) (Op, error) {
	var op Op
	cidOK, prevOK := true, true
	for name, value := range item.Fields() {
		switch string(name) {
		case "action":
			action, _ := value.Text()
			op.Action = actionNamed(action)
		case "path":
			op.Path, _ = value.Text()
		case "cid":
			op.CID, cidOK = readNullableLink(value)
		case "prev":
			op.Prev, prevOK = readNullableLink(value)
		}
	}
	return op, op.check(cidOK, prevOK, earlier)
}

// check is told whether the links could be read.
func (op *Op) check(cidOK, prevOK bool, earlier []Op) error {
	switch {
	case op.Action == 0:
		return errors.New("unknown action")
	case !ValidPath(op.Path):
		return fmt.Errorf("%.100q is not a collection and a record key", op.Path)
	case !cidOK || (op.CID == nil) != (op.Action == Delete):
		return fmt.Errorf("cid does not fit a %s", op.Action)
	case !prevOK || (op.Prev != nil && op.Action == Create && indexOfPath(earlier, op.Path) < 0):
		return fmt.Errorf("prev does not fit a %s, so it cannot be undone", op.Action)
	}
	return nil
}

func indexOfPath(ops []Op, path []byte) int {
	for i := range ops { // by index, since copying 20,000 ops is slow
		if bytes.Equal(ops[i].Path, path) {
			return i
		}
	}
	return -1
}

// FoldOps leaves each path only its net op, or none, if any is named twice.
// What lies between is in neither tree, so nobody has signed it, and hosts give it a prev from before the commit.
// It reports whether the ops could follow each other.
func (ev *Event) FoldOps() (possible bool) {
	if !needFolding(ev.Ops) {
		return true
	}
	var net []Op
	for _, op := range ev.Ops {
		i := indexOfPath(net, op.Path)
		if i < 0 {
			net = append(net, op)
			continue
		}
		if exists := net[i].CID != nil; exists == (op.Action == Create) {
			return false
		}
		switch net[i].CID = op.CID; {
		case net[i].Action == Create:
		case op.CID == nil:
			net[i].Action = Delete
		default:
			net[i].Action = Update
		}
	}
	ev.Ops = slices.DeleteFunc(net, func(op Op) bool { return bytes.Equal(op.CID, op.Prev) && !op.LacksPrev() })
	return true
}

func needFolding(ops []Op) bool {
	for i := range ops {
		if indexOfPath(ops[:i], ops[i].Path) >= 0 {
			return true
		}
	}
	return false
}

func readNullableLink(v cbor.Value) (cid.Link, bool) {
	link, ok := v.Link()
	return link, ok || v.IsNull()
}

func actionNamed(name []byte) Action {
	for action := Create; action <= Delete; action++ {
		if string(name) == action.String() {
			return action
		}
	}
	return 0
}

const (
	maxNSIDSize      = 317
	maxSegmentSize   = 63
	maxRecordKeySize = 512
)

// ValidPath is syntax.ParseRepoPath without its regular expressions, which take
// longer than all the rest of Parse.
func ValidPath(path []byte) bool {
	collection, key, _ := bytes.Cut(path, []byte("/"))
	return validNSID(collection) && validRecordKey(key)
}

func validNSID(nsid []byte) bool {
	if len(nsid) > maxNSIDSize {
		return false
	}
	for count := 1; ; count++ {
		segment, rest, more := bytes.Cut(nsid, []byte("."))
		if len(segment) == 0 || len(segment) > maxSegmentSize {
			return false
		}
		if !more {
			return count >= 3 && isLetter(segment[0]) && inName.spells(segment)
		}
		if (count == 1 && !isLetter(segment[0])) || segment[0] == '-' || segment[len(segment)-1] == '-' || !inDomain.spells(segment) {
			return false
		}
		nsid = rest
	}
}

func validRecordKey(key []byte) bool {
	return len(key) > 0 && len(key) <= maxRecordKeySize && string(key) != "." && string(key) != ".." && inRecordKey.spells(key)
}

func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }

// alphabet is the letters, the digits and some marks.
type alphabet [256]bool

var inName, inDomain, inRecordKey = withMarks(""), withMarks("-"), withMarks("._:~-")

func withMarks(marks string) (a alphabet) {
	for c := range byte(128) {
		a[c] = isLetter(c) || '0' <= c && c <= '9' || strings.IndexByte(marks, c) >= 0
	}
	return a
}

func (a *alphabet) spells(text []byte) bool {
	return !slices.ContainsFunc(text, func(c byte) bool { return !a[c] })
}
