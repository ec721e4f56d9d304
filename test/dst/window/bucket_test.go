package window

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
)

var errRefused = errors.New("the bucket refuses")

// memoryBucket refuses writes and listings now and then, and may spoil a new object.
type memoryBucket struct {
	world    *world
	refusing bool
	mu       sync.Mutex // for deletes, which run side by side
	objects  map[string][]byte
}

// client is one store's way to the bucket, or a reader's if store is nil.
type client struct {
	*memoryBucket
	store *store
}

func (w *world) archive() *archive.Archive { return w.archiveOf(nil) }

func (w *world) archiveOf(s *store) *archive.Archive {
	if w.bucket == nil {
		return nil
	}
	return &archive.Archive{Bucket: client{w.bucket, s}, Cluster: func() uint64 { return 1 }, State: archiveState{w}}
}

type archiveState struct{ *world }

func (w archiveState) InUse() (uint64, bool) { return 0, true }

func (w archiveState) Absent(context.Context, *model.Segment) error { return errRefused }

func (w archiveState) Witnesses(context.Context) ([]model.Segment, error) { return nil, nil }

func (b *memoryBucket) refuses() bool { return b.refusing && b.world.faulty }

func (client) String() string { return "s3://memory/" }

func (c client) Put(_ context.Context, name string, data []byte) error {
	if !strings.HasSuffix(name, ".segment") { // the marker or the probe
		c.objects[name] = data
		return nil
	}
	if err := c.store.interrupt("uploading"); err != nil || c.refuses() {
		return errRefused
	}
	isNew := c.objects[name] == nil
	c.objects[name] = bytes.Clone(data)
	if isNew && c.world.chance(0.05) {
		c.objects[name][c.world.random.IntN(len(data))]++
	}
	return c.store.interrupt("uploaded")
}

func (client) Create(context.Context, string, []byte) (bool, error) { return false, errRefused }

func (c client) Has(_ context.Context, name string) (bool, error) { return c.objects[name] != nil, nil }

func (client) Unanswered() uint64 { return 0 }

func (client) Detours() uint64 { return 0 }

func (client) RefusesDamage(context.Context, string) bool { return false }

func (client) Purge(context.Context, bucket.Names, func([]string) ([]string, error)) error {
	return nil
}

func (c client) Get(_ context.Context, name string, offset, length int64) ([]byte, error) {
	data := c.objects[name]
	if data == nil {
		return nil, bucket.ErrNotFound
	}
	return bytes.Clone(data[offset:min(offset+length, int64(len(data)))]), nil
}

func (c client) Delete(_ context.Context, name string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.refuses() {
		return errRefused
	}
	delete(c.objects, name)
	return nil
}

func (c client) List(_ context.Context, wanted bucket.Names) (objects []bucket.Object, _ error) {
	names := slices.Sorted(maps.Keys(c.objects))
	if err := c.store.interrupt("listing"); err != nil || c.refuses() {
		return nil, errRefused
	}
	for _, name := range names {
		if strings.HasPrefix(name, wanted.Folder) && (wanted.End == "" || name < wanted.End) {
			objects = append(objects, bucket.Object{Name: name, Size: int64(len(c.objects[name]))})
		}
	}
	return objects, nil
}
