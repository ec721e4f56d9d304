package extent

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// ReadPaged returns a range of the file that an extent holds in pages.
func (r *Reader) ReadPaged(ctx context.Context, stores []model.NodeID, id model.ExtentID, offset, length uint32) ([]byte, error) {
	return ReadPages(offset, length, func(offset, limit uint32) ([]byte, error) {
		return r.Records(ctx, stores, id, offset, limit)
	})
}

// ReadUnchecked returns small ranges of such a file, one after another. A store does not
// read the pages around them, and so cannot tell damage: the caller must, and then use ReadPaged.
func (r *Reader) ReadUnchecked(ctx context.Context, stores []model.NodeID, id model.ExtentID, ranges [][2]uint32) (data []byte, err error) {
	request := ReadRequest{Extent: id, Ranges: ranges}
	for _, at := range ranges {
		request.Limit += at[1]
	}
	err = r.fetch(ctx, stores, request, rpc.Bulk, func(reply ReadReply) bool {
		data = reply.Records
		return len(data) == int(request.Limit)
	})
	return data, err
}

// ReadPages returns a range of a file in pages, given a source of whole and sound records.
func ReadPages(offset, length uint32, records func(offset, limit uint32) ([]byte, error)) ([]byte, error) {
	skip := offset % model.PageSize
	at, end := model.PagedLength(offset-skip), model.PagedLength((offset+length+model.PageSize-1)/model.PageSize*model.PageSize)
	var data []byte
	for uint32(len(data)) < skip+length {
		rest, err := records(at, end-at)
		if err != nil {
			return nil, fmt.Errorf("at offset %d: %w", at, err)
		}
		at += uint32(len(rest))
		if data == nil {
			data = rest[:0] // the pages move up over their headers
			if skip+length > ReadSize {
				data = make([]byte, 0, skip+length+model.PageSize)
			}
		}
		for len(rest) > 0 {
			next := HeaderSize + binary.LittleEndian.Uint32(rest)
			data, rest = append(data, rest[HeaderSize:next]...), rest[next:]
		}
	}
	return data[skip : skip+length], nil
}

// Pages returns the records in which an extent holds a file: the one at an offset, and those after it within limit bytes.
// It overwrites a buffer, which may be nil.
func Pages(buffer []byte, id model.ExtentID, file []byte, offset, limit uint32) []byte {
	rest := file[model.PagedSize(offset):]
	if model.PagedLength(uint32(len(rest))) > limit {
		rest = rest[:min(len(rest), int(max(limit/(HeaderSize+model.PageSize), 1))*model.PageSize)]
	}
	return AppendPages(buffer[:0], id, offset, rest)
}

// AppendPages appends the records of a part of a file, the first of which is at an offset of the extent.
func AppendPages(records []byte, id model.ExtentID, offset uint32, part []byte) []byte {
	records, at := slices.Grow(records, int(model.PagedLength(uint32(len(part))))), model.Location{Extent: id, Offset: offset}
	for page := range slices.Chunk(part, model.PageSize) {
		at.Offset, at.Length, at.Checksum = at.End(), HeaderSize+uint32(len(page)), Checksum(page)
		header := Header(at)
		records = append(append(records, header[:]...), page...)
	}
	return records
}
