//go:build experiment

// Command accounttable measures accounts kept only in a pointer-free table, with
// whole checkpoints in place of a store.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// row has the fields that every account uses. A whole design needs a side table for did:web and the rest.
type row struct {
	did          [15]byte
	flags        uint8
	key          [34]byte
	host, home   uint32
	resolved     uint32
	rev          uint64
	commit, root [32]byte
	epoch        uint32
	hostSeq      int64
	noticeSeq    int64
	noticeTime   int64
}

type table []row

// find probes linearly from the DID's first bytes, which are a hash already.
func (t table) find(did [15]byte) *row {
	for i := binary.BigEndian.Uint64(did[:]) % uint64(len(t)); ; i = (i + 1) % uint64(len(t)) {
		if t[i].did == did || t[i].rev == 0 {
			return &t[i]
		}
	}
}

func newTable(accounts int) (table, []byte) {
	slots := accounts * 5 / 4
	memory := must(unix.Mmap(-1, 0, slots*int(unsafe.Sizeof(row{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only advice
	return unsafe.Slice((*row)(unsafe.Pointer(&memory[0])), slots), memory
}

func didOf(account int) (did [15]byte) {
	source := rand.NewPCG(uint64(account), 1)
	binary.BigEndian.PutUint64(did[:], source.Uint64())
	binary.BigEndian.PutUint64(did[7:], source.Uint64())
	return did
}

func rootOf(rev uint64) (root [32]byte) {
	binary.BigEndian.PutUint64(root[:], rev)
	return root
}

// apply checks and advances heads, drawing accounts by Zipf's law; an exponent of 0 is uniform.
func apply(t table, revs []uint32, claims int, exponent float64) {
	for seq := range claims {
		account := int(float64(len(revs))*math.Pow(rand.Float64(), 1/(1-exponent))) * 2654435761 % len(revs)
		r, since := t.find(didOf(account)), uint64(revs[account])
		if r.rev != since || r.root != rootOf(since) {
			log.Fatalf("account %d does not chain", account)
		}
		r.rev, r.root, r.commit, r.hostSeq = since+1, rootOf(since+1), rootOf(since), int64(seq)
		revs[account]++
	}
}

func main() {
	accounts, claims := flag.Int("accounts", 15_000_000, "accounts"), flag.Int("claims", 3_000_000, "claims in each run")
	flag.Parse()
	t, memory := newTable(*accounts)
	revs := make([]uint32, *accounts)
	for account := range revs {
		did := didOf(account)
		*t.find(did), revs[account] = row{did: did, rev: 1, root: rootOf(1)}, 1
	}
	fmt.Printf("table: %.2f GB\n", float64(len(memory))/1e9)

	file := must(os.CreateTemp("", "checkpoint"))
	check(os.Remove(file.Name()))
	measure("checkpoint", 1, func() { must(file.Write(memory)); check(file.Sync()) })
	check(unix.Munmap(memory))
	check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	measure("cold start", 1, func() {
		t, memory = newTable(*accounts)
		must(io.ReadFull(io.NewSectionReader(file, 0, int64(len(memory))), memory))
	})
	measure("uniform claim", *claims, func() { apply(t, revs, *claims, 0) })
	measure("zipf claim", *claims, func() { apply(t, revs, *claims, 0.8) })
}

func measure(name string, count int, work func()) {
	began, used := time.Now(), cpu()
	work()
	fmt.Printf("%s: %v, %v of CPU\n", name, time.Since(began)/time.Duration(count), (cpu()-used)/time.Duration(count))
}

func cpu() time.Duration {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
