package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/baltra/baltradb/internal/backup/block"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// An object is its extents, then its directory as one block, then that block's size and formatVersion, in four bytes each.
// An extent is a sequence of blocks of encoded changes with their lengths.
const (
	// A directory of minFormatVersion has no entry.storeID. From manifestFormatVersion on, the manifest lists an object's extents.
	formatVersion, minFormatVersion, manifestFormatVersion = 4, 2, 4
	trailerSize                                            = 8
	// directoryReadSize is the end of an object that is read in the expectation that it holds the directory.
	directoryReadSize = 128 << 10
)

// entry is an element of an object's directory.
type entry struct {
	database databaseKey
	// header is set for a base image, and for an extent in which the settings change. It is at least as new as To.
	header []byte
	// snapshotChanges are results of message.AppendSnapshotChange. Those of a base image create every snapshot.
	snapshotChanges []byte
	// storeID is the highest identity of the store to which the extent was first uploaded, or zero if that is unknown.
	storeID uint64
	// origin and requiresManifest are not stored. The latter is set in a directory of manifestFormatVersion.
	origin           entryOrigin
	requiresManifest bool
	message.Extent
}

// objectWriter writes one object. The caller ends it with commit or abort.
type objectWriter struct {
	upload
	id        message.ObjectID
	size      int64
	directory []byte
}

// startObject puts the object in the shard of homeKey, which is that of one of its databases. A collector therefore serves the databases
// near its own keys, and its manifest segments concern few readers.
func (s *Store) startObject(ctx context.Context, now int64, isArchive bool, homeKey []byte) (_ *objectWriter, err error) {
	shard := uint32(shardCount * keys.GetHashShare(keys.Span{Start: keys.DatabasesSpan.Start, End: homeKey}))
	started := &objectWriter{id: message.ObjectID{Time: now, Nonce: generateNonce()/shardCount*shardCount + shard, IsArchive: isArchive}}
	started.upload, err = s.startUpload(ctx, s.makeObjectKey(started.id))
	if err != nil {
		return nil, err
	}
	return started, nil
}

// addEntry follows the writing of added's bytes, and sets its location.
func (w *objectWriter) addEntry(added *entry) {
	added.Object, added.Offset = w.id, w.size
	w.size += added.Size
	w.directory = codec.AppendUint(codec.AppendBytes(w.directory, added.database.name), added.database.id)
	w.directory = added.Append(codec.AppendBytes(codec.AppendBytes(w.directory, added.header), added.snapshotChanges))
	w.directory = codec.AppendUint(w.directory, added.storeID)
}

func (w *objectWriter) commit() error {
	encoded := block.Append(nil, w.directory)
	if _, err := w.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, uint32(len(encoded))), formatVersion)); err != nil {
		return err
	}
	return w.upload.commit()
}

// storedObject is an element of a listing.
type storedObject struct {
	id   message.ObjectID
	size int64
}

// listObjects returns the objects under prefix. Within one shard, it may stop at the first that is newer than maxTime.
func (s *Store) listObjects(ctx context.Context, prefix string, isArchive bool, maxTime int64) (objects []storedObject, err error) {
	err = s.visitNames(ctx, prefix, func(listed listedKey) bool {
		id, isValid := parseObjectName(listed.name, isArchive)
		if isValid && id.Time <= maxTime {
			objects = append(objects, storedObject{id: id, size: listed.size})
		}
		return !isValid || id.Time <= maxTime
	})
	return objects, err
}

// readDirectory returns codec.ErrMalformed if the directory is corrupt.
func (s *Store) readDirectory(ctx context.Context, object storedObject) (entries []entry, err error) {
	directory, version, err := s.readDirectoryBytes(ctx, object)
	decoder := codec.NewDecoder(directory)
	for err == nil && decoder.HasMore() {
		database := databaseKey{name: string(decoder.ReadBytes()), id: kv.Version(decoder.ReadUint())}
		header, snapshotChanges := bytes.Clone(decoder.ReadBytes()), bytes.Clone(decoder.ReadBytes())
		listed := entry{database: database, header: header, snapshotChanges: snapshotChanges, Extent: message.ReadExtent(&decoder)}
		listed.requiresManifest = version >= manifestFormatVersion
		if version > minFormatVersion {
			listed.storeID = decoder.ReadUint()
		}
		entries, err = append(entries, listed), decoder.Err()
	}
	if err != nil {
		return nil, fmt.Errorf("read the directory of backup object %s: %w", s.makeObjectKey(object.id), err)
	}
	return entries, nil
}

func (s *Store) readDirectoryBytes(ctx context.Context, object storedObject) (directory []byte, version uint32, _ error) {
	if object.size < trailerSize {
		return nil, 0, codec.ErrMalformed
	}
	readTail := func(size int64) ([]byte, error) { return s.readRange(ctx, object.id, object.size-size, size) }
	tail, err := readTail(min(object.size, directoryReadSize))
	if err != nil {
		return nil, 0, err
	}
	trailer := tail[len(tail)-trailerSize:]
	size := int64(binary.BigEndian.Uint32(trailer)) + trailerSize
	if version = binary.BigEndian.Uint32(trailer[4:]); version < minFormatVersion || version > formatVersion {
		return nil, 0, fmt.Errorf("%w: format version is %d, expected %d to %d", codec.ErrMalformed, version, minFormatVersion, formatVersion)
	} else if size < trailerSize+block.HeaderSize || size > object.size {
		return nil, 0, codec.ErrMalformed
	} else if size > int64(len(tail)) {
		if tail, err = readTail(size); err != nil {
			return nil, 0, err
		}
	}
	directory, err = block.Read(block.NewSource(tail[len(tail)-int(size):len(tail)-trailerSize]), new([]byte))
	return directory, version, err
}

// visitChanges calls visit for the changes in an extent of size bytes, until it fails. They stay valid.
func visitChanges(extent io.Reader, size int64, visit func(*message.Change) error) error {
	var scratch []byte
	for source := (&io.LimitedReader{R: extent, N: size}); source.N > 0; {
		data, err := block.Read(source, &scratch)
		for decoder := codec.NewDecoder(data); err == nil && decoder.HasMore(); {
			var change message.Change
			if change, err = message.DecodeChange(decoder.ReadBytes()); err == nil {
				err = visit(&change)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
