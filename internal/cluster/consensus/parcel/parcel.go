// Package parcel keeps a snapshot as a folder of files, at its sender and at its receiver, so that a restart of either loses little.
package parcel

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/system/volume"
)

const (
	format       = 1
	manifestName = "manifest"
)

// Manifest describes a snapshot.
type Manifest struct {
	Format int
	ID     uint64
	Source core.Member
	Base   core.Base
	Files  []File
}

// File is one of a snapshot's.
type File struct {
	Name  string
	Bytes int64
}

// Bytes is the size of some files.
func Bytes(files []File) (bytes int64) {
	for _, f := range files {
		bytes += f.Bytes
	}
	return bytes
}

// Parcel is a folder with a manifest, and those of its files that are whole and durable.
type Parcel struct{ volume.Folder }

// Files is the folder of those.
func (p Parcel) Files() volume.Folder { return p.Sub("files") }

// Manifest is nil if there is none that this program can use.
func (p Parcel) Manifest() (*Manifest, error) {
	file, err := p.FS.Open(p.Path(manifestName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	m := new(Manifest)
	if usable := codec.Unmarshal(data, m) == nil && m.Format == format; !usable {
		m = nil
	}
	return m, err
}

// Clear removes the parcel.
func (p Parcel) Clear() error {
	names, _ := p.FS.List(p.Files().Dir) // whatever fails here, RemoveAll does or reports
	for _, name := range names {
		_ = volume.Remove(p.FS, p.Files().Path(name))
	}
	return p.FS.RemoveAll(p.Dir)
}

// renew empties the parcel for good, so that no crash leaves one snapshot's file with another's manifest.
func (p Parcel) renew() error {
	return errors.Join(p.Clear(), p.FS.MkdirAll(p.Dir, 0o700), volume.SyncFolder(p.FS, p.FS.PathDir(p.Dir)))
}

// Pack replaces the parcel with the files that export puts in a new folder, and adds those to the manifest that it returns.
func (p Parcel) Pack(export func(volume.Folder) (Manifest, error)) (*Manifest, error) {
	if err := p.renew(); err != nil {
		return nil, err
	}
	m, err := export(p.Files())
	if err != nil {
		return nil, err
	}
	names, err := p.FS.List(p.Files().Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		info, err := p.FS.Stat(p.Files().Path(name))
		if err != nil {
			return nil, err
		}
		m.Files = append(m.Files, File{name, info.Size()})
	}
	m.Format = format
	return &m, p.saveManifest(&m)
}

// Expect replaces the parcel with one that lacks all its files.
func (p Parcel) Expect(m *Manifest) error {
	if m.Format != format {
		return fmt.Errorf("the snapshot has format %d, and this program reads %d", m.Format, format)
	}
	for _, f := range m.Files {
		if !filepath.IsLocal(f.Name) || filepath.Base(f.Name) != f.Name {
			return fmt.Errorf("the snapshot has a file named %q", f.Name)
		}
	}
	if err := errors.Join(p.renew(), p.FS.MkdirAll(p.Files().Dir, 0o700)); err != nil {
		return err
	}
	return errors.Join(p.Sync(), p.saveManifest(m))
}

func (p Parcel) saveManifest(m *Manifest) error {
	data := codec.Marshal(m)
	return p.publish(p.Folder, File{manifestName, int64(len(data))}, func(w io.Writer) error { _, err := w.Write(data); return err })
}

// Missing returns the files that have yet to arrive.
func (p Parcel) Missing(m *Manifest) []File {
	return slices.DeleteFunc(slices.Clone(m.Files), func(f File) bool {
		info, err := p.FS.Stat(p.Files().Path(f.Name))
		return err == nil && info.Size() == f.Bytes
	})
}

// Save adds a file.
func (p Parcel) Save(f File, write func(io.Writer) error) error {
	return p.publish(p.Files(), f, write)
}

func (p Parcel) publish(in volume.Folder, f File, write func(io.Writer) error) error {
	draft := p.Path("draft")
	file, err := p.FS.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = volume.Trickling(file)
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if info, err := file.Stat(); err != nil || info.Size() != f.Bytes {
		return errors.Join(fmt.Errorf("%s does not have its %d bytes", f.Name, f.Bytes), err)
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return errors.Join(p.FS.Rename(draft, in.Path(f.Name)), in.Sync())
}
