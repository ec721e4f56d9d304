package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/outside/bucket"
)

// A backup is a run of parts, which joined are the file that the command gives. It counts once its manifest is there, which is written last.
const (
	backupLayout   = "20060102T150405.000000Z"
	manifestSuffix = "json"
	// partSize bounds what a store holds in memory.
	partSize = 16 << 20
)

type manifest struct {
	Bytes    int64 `json:"bytes"`
	PartSize int64 `json:"partSize"`
}

func (a *Archive) backupsFolder() string { return a.folder() + "_backups/" }

func (a *Archive) backupObject(at time.Time, suffix string) string {
	return a.backupsFolder() + at.UTC().Format(backupLayout) + "." + suffix
}

func (a *Archive) partName(at time.Time, number int64) string {
	return a.backupObject(at, fmt.Sprintf("part%06d", number))
}

// BackupWriter uploads a backup as it is written.
type BackupWriter struct {
	archive  *Archive
	ctx      context.Context
	at       time.Time
	pending  []byte
	sent     int64
	mayCount bool // its manifest may arrive
}

// NewBackup begins the one of a time. If it is neither finished nor abandoned, PruneBackups removes its parts.
func (a *Archive) NewBackup(ctx context.Context, at time.Time) *BackupWriter {
	return &BackupWriter{archive: a, ctx: ctx, at: at}
}

func (w *BackupWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		n := min(len(rest), partSize-len(w.pending))
		w.pending, rest = append(w.pending, rest[:n]...), rest[n:]
		if len(w.pending) < partSize {
			break
		}
		if err := w.Flush(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// Flush uploads the last part. Only Finish may follow.
func (w *BackupWriter) Flush() error {
	if len(w.pending) == 0 {
		return nil
	}
	part := w.pending // a request that has failed may still be reading it
	err := w.archive.Bucket.Put(w.ctx, w.archive.partName(w.at, w.sent/partSize), part)
	w.pending, w.sent = nil, w.sent+int64(len(part))
	return err
}

// Finish makes the backup one that a restore finds, and returns its size. It gives ErrNotAlone if another relay may have the archive.
func (w *BackupWriter) Finish() (int64, error) {
	if !w.archive.Lease.IsHeld() {
		return 0, ErrNotAlone
	}
	w.mayCount = true
	text, _ := json.Marshal(manifest{w.sent, partSize}) // it has no field that can fail
	return w.sent, w.archive.Bucket.Put(w.ctx, w.archive.backupObject(w.at, manifestSuffix), text)
}

// Abandon deletes the parts of one that has failed. They are no other relay's, so that needs no lease.
func (w *BackupWriter) Abandon(ctx context.Context) (err error) {
	for number := int64(0); number*partSize < w.sent && !w.mayCount && err == nil; number++ {
		err = w.archive.Bucket.Delete(ctx, w.archive.partName(w.at, number))
	}
	return err
}

type backupFile struct {
	name       string
	at         time.Time
	isManifest bool
}

// listBackups returns the objects by the times of their backups. A manifest comes before its parts.
func (a *Archive) listBackups(ctx context.Context) (files []backupFile, _ error) {
	listed, err := a.Bucket.List(ctx, bucket.Names{Folder: a.backupsFolder()})
	for _, object := range listed {
		stamp, suffix, _ := strings.Cut(strings.TrimPrefix(object.Name, a.backupsFolder()), "Z.")
		if at, err := time.Parse(backupLayout, stamp+"Z"); err == nil {
			files = append(files, backupFile{object.Name, at, suffix == manifestSuffix})
		}
	}
	return files, err
}

func wholeAmong(files []backupFile) (times []time.Time) {
	for _, f := range files {
		if f.isManifest {
			times = append(times, f.at)
		}
	}
	return times
}

// Backups returns the times of the whole ones, the oldest first.
func (a *Archive) Backups(ctx context.Context) ([]time.Time, error) {
	files, err := a.listBackups(ctx)
	return wholeAmong(files), err
}

// SaveTime bounds the saving of a backup, and so how long a slow bucket can make the leader keep an old state.
const SaveTime = time.Hour

// PruneBackups deletes those that are older than the archive's lifetime, but for the newest whole one, and those that can
// no longer be finished. Without a proved time it goes by that newest one. It needs no new one, for which there may be no room.
func (a *Archive) PruneBackups(ctx context.Context, expiry Expiry) error {
	files, err := a.listBackups(ctx)
	if err != nil {
		return err
	}
	var newest time.Time
	whole := wholeAmong(files)
	if len(whole) > 0 {
		newest = whole[len(whole)-1]
	}
	now := cmp.Or(expiry.Now, newest)
	for _, f := range files {
		isWhole, age := slices.ContainsFunc(whole, f.at.Equal), now.Sub(f.at)
		expired := isWhole && f.at.Before(newest) && expiry.Lifetime > 0 && age > expiry.Lifetime
		failed := !isWhole && (f.at.Before(newest) || age > SaveTime)
		if !expired && !failed {
			continue
		} else if err := a.deleteBackupFile(ctx, f); err != nil && !errors.Is(err, ErrNotAlone) {
			return err
		}
	}
	return nil
}

func (a *Archive) deleteBackupFile(ctx context.Context, f backupFile) error {
	if a.Lease.Allows() {
		return a.Bucket.Delete(ctx, f.name)
	} else if a.Lease.IsOutOfReach() {
		return a.deleteOutlived(ctx, f.name, f.at)
	}
	return ErrNotAlone
}

// OpenBackup returns the bytes of a whole one, which it fetches as they are read.
func (a *Archive) OpenBackup(ctx context.Context, at time.Time) (io.Reader, error) {
	name := a.backupObject(at, manifestSuffix)
	text, err := a.get(ctx, name, maxMarker)
	if err != nil {
		return nil, err
	}
	r := &backupReader{archive: a, ctx: ctx, at: at}
	if json.Unmarshal(text, &r.manifest) != nil || r.PartSize <= 0 || r.PartSize > 64*partSize {
		return nil, fmt.Errorf("%s%s is damaged", a.Bucket, name)
	}
	return r, nil
}

// ErrBackupUnread means that the bucket does not give a part.
var ErrBackupUnread = errors.New("the backup cannot be read from the bucket")

type backupReader struct {
	manifest
	archive *Archive
	ctx     context.Context
	at      time.Time
	fetched int64
	part    bytes.Reader
}

func (r *backupReader) Read(into []byte) (int, error) {
	if r.part.Len() == 0 && r.fetched < r.Bytes {
		name, size := r.archive.partName(r.at, r.fetched/r.PartSize), min(r.PartSize, r.Bytes-r.fetched)
		data, err := r.archive.get(r.ctx, name, size)
		if err == nil && int64(len(data)) != size {
			err = fmt.Errorf("%s%s: %w", r.archive.Bucket, name, bucket.ErrShort)
		}
		if err != nil {
			return 0, fmt.Errorf("%w: %w", ErrBackupUnread, err)
		}
		r.part.Reset(data)
		r.fetched += size
	}
	return r.part.Read(into)
}

// Discover returns the archive at a prefix, whichever cluster's it is. It can only be read.
func Discover(ctx context.Context, b Bucket) (*Archive, error) {
	a := &Archive{Bucket: b}
	text, err := a.get(ctx, markerName, maxMarker)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("%s has no %s, so no relay has used it: give the relay's own --archive", b, markerName)
	} else if err != nil {
		return nil, err
	}
	var found marker
	_ = json.Unmarshal(text, &found) // Answers says what is wrong with it
	cluster, _ := strconv.ParseUint(found.Cluster, 16, 64)
	a.Cluster = func() uint64 { return cluster }
	return a, a.Answers(ctx)
}
