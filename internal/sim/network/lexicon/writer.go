package lexicon

import (
	"encoding/base32"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
	"driftwood.example/driftwood/internal/sim/network/mst"
	"driftwood.example/driftwood/internal/sim/record"
)

const (
	rawCodec   = 0x55
	timeLayout = "2006-01-02T15:04:05.000Z"
	didLen     = 32
)

var lowerBase32 = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// writer appends one record's values.
type writer struct {
	b      []byte
	random rand.PCG
	// at is the record's key, and name its collection.
	at   mst.TID
	name string
}

func (w *writer) below(n int) int         { return int(w.random.Uint64() % uint64(n)) }
func (w *writer) chance(percent int) bool { return w.below(100) < percent }

func (w *writer) open(fields int) *writer         { w.b = dagcbor.Map(w.b, fields); return w }
func (w *writer) list(items int) *writer          { w.b = dagcbor.Array(w.b, items); return w }
func (w *writer) key(text string) *writer         { w.b = dagcbor.Text(w.b, text); return w }
func (w *writer) field(key, value string) *writer { return w.key(key).key(value) }
func (w *writer) number(limit int)                { w.b = dagcbor.Uint(w.b, uint64(1+w.below(limit))) }

func (w *writer) digest() (digest dagcbor.CID) {
	for i := 0; i < len(digest); i += 8 {
		binary.LittleEndian.PutUint64(digest[i:], w.random.Uint64())
	}
	return digest
}

// createdAt is by the writer's own clock, up to two seconds before its host's.
func (w *writer) createdAt() {
	moment := time.UnixMicro(int64(w.at>>10) - int64(w.below(2e6))).UTC()
	w.key("createdAt")
	w.b = moment.AppendFormat(dagcbor.TextHead(w.b, len(timeLayout)), timeLayout)
}

// appendDID names a well-known subject once in 32 times.
func (w *writer) appendDID() {
	digest := w.digest()
	if digest[31]%32 == 0 {
		w.b = append(w.b, record.SubjectDID(uint16(1+binary.LittleEndian.Uint32(digest[:])%record.Subjects))...)
		return
	}
	w.b = lowerBase32.AppendEncode(append(w.b, "did:plc:"...), digest[:15])
}

func (w *writer) did() {
	w.b = dagcbor.TextHead(w.b, didLen)
	w.appendDID()
}

// reference names someone's record of the last day, by CID and URI.
func (w *writer) reference(collection int) {
	const day = 24 * 3600e6 << 10
	var scratch [64]byte
	digest := w.digest()
	w.open(2).key("cid")
	w.b = dagcbor.TextHead(w.b, 1+lowerBase32.EncodedLen(dagcbor.CIDLen))
	w.b = lowerBase32.AppendEncode(append(w.b, 'b'), digest.Append(scratch[:0]))
	path := mst.NewKey(collection, w.at-mst.TID(w.below(day>>w.below(8)))&^0x3e0).Append(scratch[:0])
	w.key("uri")
	w.b = append(dagcbor.TextHead(w.b, len("at://")+didLen+1+len(path)), "at://"...)
	w.appendDID()
	w.b = append(append(w.b, '/'), path...)
}

func (w *writer) address() {
	const site = "https://www.example.com/"
	length := 10 + w.below(70)
	w.b = append(dagcbor.TextHead(w.b, len(site)+length), site...)
	w.appendWords(length, '-')
}

func (w *writer) prose(length int) {
	w.b = dagcbor.TextHead(w.b, length)
	w.appendWords(length, ' ')
}

// appendWords makes words of no language, with letters about as frequent as in English.
func (w *writer) appendWords(length int, space byte) {
	const consonants, vowels = "ttttnnnsssrrrhhllddcmfpgwybvkTIS", "eeeeeaaaoooiiiuy"
	end := len(w.b) + length
	for len(w.b) < end {
		bits := w.random.Uint64()
		for syllables := 1 + bits%3; syllables > 0; syllables-- {
			bits >>= 9
			w.b = append(w.b, consonants[bits%32], vowels[bits>>5%16])
		}
		w.b = append(w.b, space)
	}
	w.b = w.b[:end]
}
