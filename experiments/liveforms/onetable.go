// Package liveforms times ways to compress the messages of the live feed. The figures are in journal/cost-by-parts.md.
//
//	go test ./experiments/liveforms -bench . -cpu 1
package liveforms

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	literals, distances = 286, 30
	endOfBlock          = 256
	window, longest     = 32 << 10, 258
	hashBits            = 14
)

// oneTable deflates all the messages of a block with one pair of Huffman codes, whose header each message repeats.
type oneTable struct {
	seen    [1 << hashBits]uint16
	runs    []run
	counts  [literals + distances]int
	literal [literals]code
	dist    [distances]code
}

// run is some literals and then a match, unless its length is 0, which ends a message.
type run struct{ literals, length, distance int32 }

type code struct {
	bits uint32
	size uint
}

// deflate appends the messages of data that end at ends, as permessage-deflate has them, and returns where each ends there.
func (t *oneTable) deflate(out, data []byte, ends []int, each bool) (_ []byte, outEnds []int) {
	t.runs = t.runs[:0]
	clear(t.counts[:])
	start, floor := 0, 0
	for _, end := range ends {
		if each {
			floor = start
		}
		t.parse(data[:end], start, floor)
		start = end
	}
	head := t.header()
	w, at := writer{out: out}, 0
	w.begin(head)
	for i, r := range t.runs {
		w.literals(data[at:at+int(r.literals)], &t.literal)
		if at += int(r.literals + r.length); r.length > 0 {
			symbol, extra := lengthSymbol(r.length)
			w.put(t.literal[symbol].then(extra))
			symbol, extra = distanceSymbol(r.distance)
			w.put(t.dist[symbol].then(extra))
			continue
		}
		w.put(t.literal[endOfBlock])
		w.put(code{0, 3 + (8-(w.used+3)%8)%8}) // an empty stored block, without the lengths that the protocol leaves out
		if outEnds = append(outEnds, len(w.out)); i+1 < len(t.runs) {
			w.begin(head)
		}
	}
	return w.out, outEnds
}

func (t *oneTable) parse(data []byte, from, floor int) {
	emit := func(until, length, distance int) {
		for _, b := range data[from:until] {
			t.counts[b]++
		}
		t.runs, from = append(t.runs, run{int32(until - from), int32(length), int32(distance)}), until+length
	}
	for at := from; at+8 <= len(data); {
		next := binary.LittleEndian.Uint64(data[at:])
		slot := &t.seen[next<<24*889523592379>>(64-hashBits)]
		distance := int(uint16(at) - *slot)
		*slot = uint16(at)
		if uint(distance-1) >= uint(min(window, at-floor)) || binary.LittleEndian.Uint32(data[at-distance:]) != uint32(next) {
			at += 1 + (at-from)>>5
			continue
		}
		length := 4
		for at > from && at-distance > floor && length < longest && data[at-1] == data[at-1-distance] {
			at, length = at-1, length+1
		}
		for same := 8; same == 8 && length < longest && at+length+8 <= len(data); length += same {
			same = bits.TrailingZeros64(binary.LittleEndian.Uint64(data[at+length:])^binary.LittleEndian.Uint64(data[at+length-distance:])) / 8
		}
		length = min(length, longest-1)
		symbol, _ := lengthSymbol(int32(length))
		t.counts[symbol]++
		symbol, _ = distanceSymbol(int32(distance))
		t.counts[literals+symbol]++
		emit(at, length, distance)
		at = from
	}
	emit(len(data), 0, 0)
	t.counts[endOfBlock]++
}

func lengthSymbol(length int32) (int, code) {
	n := uint32(length - 3)
	extra := uint(max(bits.Len32(n)-3, 0))
	return 257 + int(4*uint32(extra)+n>>extra), code{n & (1<<extra - 1), extra}
}

func distanceSymbol(distance int32) (int, code) {
	n := uint32(distance - 1)
	extra := uint(max(bits.Len32(n)-2, 0))
	return int(2*uint32(extra) + n>>extra), code{n & (1<<extra - 1), extra}
}

func (c code) then(next code) code { return code{c.bits | next.bits<<c.size, c.size + next.size} }

// header makes the codes, and returns the bits that describe them.
func (t *oneTable) header() (w writer) {
	huffman(t.literal[:], t.counts[:literals], 14)
	huffman(t.dist[:], t.counts[literals:], 14)
	type step struct {
		symbol int
		extra  code
	}
	var steps []step
	var counts [19]int
	all := slices.Concat(t.literal[:], t.dist[:])
	for i := 0; i < len(all); {
		s, same := step{symbol: int(all[i].size)}, 1
		for i+same < len(all) && all[i+same].size == all[i].size {
			same++
		}
		switch {
		case s.symbol == 0 && same >= 11:
			same = min(same, 138)
			s = step{18, code{uint32(same - 11), 7}}
		case s.symbol == 0 && same >= 3:
			s = step{17, code{uint32(same - 3), 3}}
		case i > 0 && all[i-1].size == all[i].size && same >= 3:
			same = min(same, 6)
			s = step{16, code{uint32(same - 3), 2}}
		default:
			same = 1
		}
		counts[s.symbol]++
		steps, i = append(steps, s), i+same
	}
	var codes [19]code
	huffman(codes[:], counts[:], 7)
	w.put(code{2<<1 | (literals-257)<<3 | (distances-1)<<8 | (19-4)<<13, 17})
	for _, symbol := range []int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15} {
		w.put(code{uint32(codes[symbol].size), 3})
	}
	for _, s := range steps {
		w.put(codes[s.symbol].then(s.extra))
	}
	return w
}

// huffman flattens the counts until no code is too long. Two symbols always get one, so that the code is complete.
func huffman(codes []code, counts []int, most uint) {
	type node struct{ weight, symbol, parent int }
	for least := 1; ; least *= 2 {
		var nodes []node
		for symbol, count := range counts {
			if count > 0 || symbol < 2 {
				nodes = append(nodes, node{weight: max(count, least), symbol: symbol})
			}
		}
		slices.SortFunc(nodes, func(a, b node) int { return a.weight - b.weight })
		leaves := len(nodes)
		for leaf, inner := 0, leaves; len(nodes) < 2*leaves-1; {
			weight := 0
			for range 2 {
				next := &inner
				if leaf < leaves && (inner == len(nodes) || nodes[leaf].weight <= nodes[inner].weight) {
					next = &leaf
				}
				nodes[*next].parent, weight = len(nodes), weight+nodes[*next].weight
				*next++
			}
			nodes = append(nodes, node{weight: weight})
		}
		depths := make([]uint, len(nodes))
		for i := len(nodes) - 2; i >= 0; i-- {
			depths[i] = depths[nodes[i].parent] + 1
		}
		if slices.Max(depths) > most {
			continue
		}
		clear(codes)
		for i, n := range nodes[:leaves] {
			codes[n.symbol].size = depths[i]
		}
		for size, next := uint(1), uint32(0); size <= most; size, next = size+1, next<<1 {
			for i := range codes {
				if codes[i].size == size {
					codes[i].bits, next = bits.Reverse32(next)>>(32-size), next+1
				}
			}
		}
		return
	}
}

// writer holds under 8 bits between calls.
type writer struct {
	out  []byte
	held uint64
	used uint
}

func (w *writer) begin(head writer) {
	w.out, w.held, w.used = append(w.out, head.out...), head.held, head.used
}

func (w *writer) put(c code) {
	held, used := w.held|uint64(c.bits)<<w.used, w.used+c.size
	w.out = binary.LittleEndian.AppendUint64(w.out, held)[:len(w.out)+int(used/8)]
	w.held, w.used = held>>(used&^7), used%8
}

func (w *writer) literals(data []byte, codes *[literals]code) {
	out, held, used := w.out, w.held, w.used
	for ; len(data) >= 4; data = data[4:] {
		a, b := codes[data[0]].then(codes[data[1]]), codes[data[2]].then(codes[data[3]])
		held, used = held|(uint64(a.bits)|uint64(b.bits)<<a.size)<<used, used+a.size+b.size
		out = binary.LittleEndian.AppendUint64(out, held)[:len(out)+int(used/8)]
		held, used = held>>(used&^7), used%8
	}
	w.out, w.held, w.used = out, held, used
	for _, b := range data {
		w.put(codes[b])
	}
}
