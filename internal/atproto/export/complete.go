package export

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// mostSought bounds the memory of Complete.
const mostSought = 1 << 16

// Complete takes the Missing records from among those that a search offers. The signed tree names each by its hash, so any source will do.
// It must come before the first record is read. The search may wait for its turn: no memory is taken until it offers one.
func (l *List) Complete(search func(offer func(record []byte))) (err error) {
	var sought map[cid.CID][]int64
	search(func(record []byte) {
		if sought == nil && err == nil {
			sought, err = l.missingRows()
		}
		name := cid.Sum(record)
		if rows := sought[name]; len(rows) > 0 && err == nil {
			delete(sought, name)
			err = l.supply(rows, record)
		}
	})
	return err
}

// missingRows gives their offsets.
func (l *List) missingRows() (map[cid.CID][]int64, error) {
	missing, rows := map[cid.CID][]int64{}, bufio.NewReader(io.NewSectionReader(l.rows, 0, l.rows.size))
	for offset, found := int64(0), 0; found < min(l.Missing, mostSought); {
		if _, err := io.ReadFull(rows, l.header[:]); err != nil {
			return nil, err
		}
		at, pathSize, namesSize := parseRowHeader(l.header[:])
		names := l.buffer(namesSize, 0)
		if _, err := io.ReadFull(rows, names); err != nil {
			return nil, err
		}
		if at == nowhere {
			name, _ := cid.Link(names[pathSize:]).Digest()
			missing[name], found = append(missing[name], offset), found+1
		}
		offset += int64(rowHeader + namesSize)
	}
	return missing, nil
}

func (l *List) supply(rows []int64, record []byte) error {
	at := binary.LittleEndian.AppendUint64(nil, uint64(l.data.size<<lengthBits|int64(len(record))))
	if l.room -= int64(len(rows) * len(record)); l.room < 0 {
		return errShared
	}
	err := l.data.append(record)
	for _, row := range rows {
		err = cmp.Or(err, l.rows.overwrite(at, row))
	}
	l.Missing, l.Salvaged, l.Size = l.Missing-len(rows), true, l.data.size
	return err
}
