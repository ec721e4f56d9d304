package state

import (
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/memory"
)

const (
	allHosts, largeHosts = 30_000, 86
	firstRev             = tid.TID(1_800_000_000_000_000 << 10)
)

var plcDigits = base32.NewEncoding("234567abcdefghijklmnopqrstuvwxyz")

// population is a machine on a real disk, with many accounts that each have a head.
type population struct {
	*rig
	dir     string
	commits []uint32 // so far, by account
	random  *rand.Rand
}

func newPopulation(b *testing.B, accounts int) *population {
	p := &population{rig: &rig{t: b}, dir: b.TempDir(), commits: make([]uint32, accounts), random: rand.New(rand.NewPCG(1, 1))}
	p.open(b)
	b.Cleanup(func() { require.NoError(b, p.Close()) })
	var names []string
	var assignments []Assignment
	for id := model.HostID(1); id <= allHosts; id++ {
		names, assignments = append(names, hostName(id)), append(assignments, Assignment{Host: id, Node: node})
	}
	p.must(Command{Upgrade: model.NewestVersion})
	p.must(Command{SetNodes: []model.Node{{ID: node, Roles: model.AllRoles}}})
	p.must(Command{Crawl: &control.Crawl{Names: names}})
	p.must(Command{Assign: assignments})
	p.session = p.must(Command{BeginSession: new(node)}).Session
	p.nextExtent()

	for first := 0; first < accounts; first += control.MaxPage {
		batch, known := p.nextBatch(0, 0), new(Identities)
		for i := first; i < min(first+control.MaxPage, accounts); i++ {
			c := p.claimOf(i)
			batch.Claims = append(batch.Claims, c)
			known.Changes = append(known.Changes, IdentityChange{DID: c.DID, Identity: model.Identity{Host: hostName(c.Host), Key: c.Key}, Create: true})
		}
		p.apply(Command{At: start, Identities: known})
		require.Empty(b, p.apply(Command{At: start, Batch: batch}).Receipt.Refused)
	}
	_, err := p.Sync()
	require.NoError(b, err)
	return p
}

func hostName(id model.HostID) string { return fmt.Sprintf("host%05d.us-east.host.example.net", id) }

// noise fills fields with bytes that depend on the seeds alone, and do not compress.
func noise(account int, version uint32, fields ...[]byte) {
	source := rand.NewPCG(uint64(account), uint64(version))
	for _, field := range fields {
		for ; len(field) >= 8; field = field[8:] {
			binary.LittleEndian.PutUint64(field, source.Uint64())
		}
	}
}

// claimOf describes an account's newest commit. DIDs rise with i, and 1% of accounts are on small hosts.
func (p *population) claimOf(i int) model.Claim {
	c := model.Claim{Kind: model.ClaimCommit, Host: model.HostID(1 + i%largeHosts), Assignment: 1, Epoch: 1}
	if i%100 == 99 {
		c.Host = model.HostID(1 + i/100%allHosts)
	}
	var id [15]byte
	noise(i, math.MaxUint32, id[7:], c.Key[:])
	binary.BigEndian.PutUint64(id[:], uint64(i)*(math.MaxUint64/uint64(len(p.commits))))
	c.DID, c.Head.Rev = "did:plc:"+plcDigits.EncodeToString(id[:]), firstRev+tid.TID(p.commits[i])
	noise(i, p.commits[i], c.Head.Root[:], c.Head.Commit[:])
	return c
}

// nextBatch draws accounts by Zipf's law with an exponent below 1; 0 is uniform.
func (p *population) nextBatch(size int, exponent float64) *model.Batch {
	p.batches, p.offset = p.batches+1, p.offset+100
	batch := &model.Batch{
		Node: node, Session: p.session, Number: p.batches, Claims: make([]model.Claim, size),
		Location: model.Location{Extent: p.extent, Offset: p.offset, Length: 100},
	}
	progress := map[model.HostID]int64{}
	for k := range batch.Claims {
		rank := int(float64(len(p.commits)) * math.Pow(p.random.Float64(), 1/(1-exponent)))
		i := p.scattered(rank) // busy accounts are not neighbours
		p.commits[i]++
		p.hostSeq++
		c := p.claimOf(i)
		c.Since, c.HostSeq = c.Head.Rev-1, 500_000_000+p.hostSeq
		noise(i, p.commits[i]-1, c.PrevData[:])
		batch.Claims[k], progress[c.Host] = c, c.HostSeq
	}
	for host, seq := range progress {
		batch.Progress = append(batch.Progress, model.HostProgress{Host: host, Assignment: 1, Position: model.StreamPosition{Cursor: seq}})
	}
	return batch
}

func (p *population) open(b *testing.B) {
	memory.Use(memory.Divide(*benchMemory * memory.MiB))
	m, err := Open(vfs.Default, p.dir, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	p.Machine = m
}

func (p *population) scattered(i int) int { return i * 2654435761 % len(p.commits) }

// restart returns how long the machine takes to open.
func (p *population) restart(b *testing.B, cold bool) time.Duration {
	require.NoError(b, p.Close())
	if cold {
		p.eachTable(b, func(file *os.File) {
			require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		})
	}
	began := time.Now()
	p.open(b)
	return time.Since(began)
}

// readAll brings the machine's files into the page cache, and returns their size.
func (p *population) readAll(b *testing.B) (size int64) {
	p.eachTable(b, func(file *os.File) {
		n, err := io.Copy(io.Discard, file)
		require.NoError(b, err)
		size += n
	})
	return size
}

func (p *population) eachTable(b *testing.B, visit func(*os.File)) {
	entries, err := os.ReadDir(p.dir)
	require.NoError(b, err)
	for _, entry := range entries {
		// A compaction may have removed it.
		if file, err := os.Open(filepath.Join(p.dir, entry.Name())); err == nil {
			if strings.HasSuffix(entry.Name(), ".sst") || strings.HasSuffix(entry.Name(), ".rows") {
				visit(file)
			}
			file.Close()
		}
	}
}
