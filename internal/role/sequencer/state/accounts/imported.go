package accounts

import (
	"encoding/base32"
	"errors"
	"strings"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table/rowfile"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Imported is a page of the import, packed into little more than its hashes and keys.
// It has only the import's cursor, changes that create their accounts, and ImportedBy.
type Imported Identities

// plcBytes are spelled by the plcDigits of a did:plc.
const plcBytes, plcDigits = 15, 24

var plcSpelling = base32.NewEncoding(rowfile.Alphabet).WithPadding(base32.NoPadding)

// MarshalBinary implements encoding.BinaryMarshaler.
func (page *Imported) MarshalBinary() ([]byte, error) {
	p := codec.Packing(make([]byte, 0, 64*len(page.Changes)))
	err := page.pack(&p)
	if page.ImportedBy != 0 {
		codec.Number(&p, &page.ImportedBy)
	}
	return p.Packed(), err
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (page *Imported) UnmarshalBinary(data []byte) error {
	p := codec.Unpacking(data)
	*page = Imported{Import: new(ledger.Import)}
	err := page.pack(&p)
	if p.End() != nil {
		codec.Number(&p, &page.ImportedBy)
	}
	return errors.Join(err, p.End())
}

// pack numbers the hosts as they turn up, and spells each once.
func (page *Imported) pack(p *codec.Packer) error {
	p.Text(&page.Import.Cursor)
	codec.Length(p, &page.Changes)
	hosts, numbers := []string{""}, map[string]uint64{"": 0}
	for i := range page.Changes {
		c := &page.Changes[i]
		number, known := numbers[c.Identity.Host]
		if !known {
			number = uint64(len(hosts))
		}
		switch codec.Number(p, &number); {
		case number > uint64(len(hosts)):
			return errors.New("a page of the import refers to a host that it does not name")
		case number == uint64(len(hosts)):
			p.Text(&c.Identity.Host)
			hosts, numbers[c.Identity.Host] = append(hosts, c.Identity.Host), number
		}
		c.Identity.Host, c.Create = hosts[number], true
		p.Fixed(c.Identity.Key[:])
		packDID(p, &c.DID)
	}
	return nil
}

func packDID(p *codec.Packer, did *string) {
	var hash [plcBytes]byte
	digits, isHash := strings.CutPrefix(*did, rowfile.PLC)
	if isHash = isHash && len(digits) == plcDigits; isHash {
		n, err := plcSpelling.Decode(hash[:], []byte(digits))
		isHash = err == nil && n == plcBytes
	}
	p.Flags(&isHash)
	if !isHash {
		p.Text(did)
	} else if p.Fixed(hash[:]); *did == "" {
		*did = rowfile.PLC + plcSpelling.EncodeToString(hash[:])
	}
}
