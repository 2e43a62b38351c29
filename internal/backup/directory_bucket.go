package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// maxFilesystemCallCount bounds the threads that a silent filesystem blocks.
	maxFilesystemCallCount = 256
	// cancellationDelay is how long a canceled request waits for its running call, so that only a silent filesystem leaves one behind.
	cancellationDelay = time.Second
	// One call reads or writes at most maxTransferSize bytes, syncs maxUnsyncedSize bytes, or lists maxListedNameCount names.
	maxTransferSize, maxUnsyncedSize, maxListedNameCount = 1 << 20, 16 << 20, 1000
	temporarySuffix                                      = ".tmp"
)

// temporaryNamePattern matches what follows the key in the name of a file that is being written. A key can end with temporarySuffix too.
var temporaryNamePattern = regexp.MustCompile(`\.[0-9a-f]+\` + temporarySuffix + `$`)

// directoryBucket stores each object in a file. Only fs.ErrNotExist means that a file or a directory is absent.
type directoryBucket struct {
	stallRecord
	root  string
	slots *semaphore.Weighted
}

// callFilesystem returns when ctx ends or after progressTimeout, although system calls cannot be interrupted. So call must not
// share memory with its caller.
func callFilesystem[Result any](ctx context.Context, b *directoryBucket, call func() (Result, error)) (none Result, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, progressTimeout, errNoProgress)
	defer cancel()
	if b.slots.Acquire(ctx, 1) != nil {
		return none, context.Cause(ctx)
	}
	var result Result
	finished := make(chan error, 1)
	go func() {
		defer b.slots.Release(1)
		var err error
		result, err = call()
		finished <- err
	}()
	for delay := stallTime; ctx.Err() == nil; delay = stallRecordInterval {
		select {
		case err := <-finished:
			return result, err
		case <-time.After(delay):
			b.recordStall()
		case <-ctx.Done():
		}
	}
	select {
	case err := <-finished:
		return result, err
	case <-time.After(cancellationDelay):
		return none, context.Cause(ctx)
	}
}

func (b *directoryBucket) runCall(ctx context.Context, call func() error) error {
	_, err := callFilesystem(ctx, b, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// runCleanup makes call even if its request is canceled.
func (b *directoryBucket) runCleanup(call func() error) error {
	ctx, cancel := context.WithTimeout(context.Background(), cancellationDelay)
	defer cancel()
	return b.runCall(ctx, call)
}

func (b *directoryBucket) makePath(key string) string { return filepath.Join(b.root, key) }

// listNames returns the sorted names in a directory that have namePrefix.
func (b *directoryBucket) listNames(ctx context.Context, directoryKey, namePrefix string) (names []string, err error) {
	directory, err := callFilesystem(ctx, b, func() (*os.File, error) { return os.Open(b.makePath(directoryKey)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = b.runCleanup(directory.Close) }()
	for {
		page, err := callFilesystem(ctx, b, func() ([]string, error) { return directory.Readdirnames(maxListedNameCount) })
		if errors.Is(err, io.EOF) {
			slices.Sort(names)
			return names, nil
		} else if err != nil {
			return nil, err
		}
		names = append(names, slices.DeleteFunc(page, func(name string) bool { return !strings.HasPrefix(name, namePrefix) })...)
	}
}

// visitFiles also visits temporary files.
func (b *directoryBucket) visitFiles(ctx context.Context, prefix string, isShallow bool, visit func(listedKey) error) error {
	directoryKey, namePrefix := path.Split(prefix)
	names, err := b.listNames(ctx, directoryKey, namePrefix)
	if err != nil {
		return err
	}
	for page := range slices.Chunk(names, maxListedNameCount) {
		files, err := callFilesystem(ctx, b, func() (files []fs.FileInfo, _ error) {
			for _, name := range page {
				if file, err := os.Stat(b.makePath(directoryKey + name)); err == nil {
					files = append(files, file)
				} else if !errors.Is(err, fs.ErrNotExist) {
					return nil, err
				}
			}
			return files, nil
		})
		for index := 0; err == nil && index < len(files); index++ {
			switch file, key := files[index], directoryKey+files[index].Name(); {
			case !file.IsDir():
				err = visit(listedKey{name: key, size: file.Size(), writeTime: file.ModTime()})
			case isShallow:
				err = visit(listedKey{name: key + "/"})
			default:
				err = b.visitFiles(ctx, key+"/", false, visit)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *directoryBucket) visitKeys(ctx context.Context, prefix string, isShallow bool, visit func(listedKey) error) error {
	return b.visitFiles(ctx, prefix, isShallow, func(file listedKey) error {
		if strings.HasSuffix(file.name, temporarySuffix) && temporaryNamePattern.MatchString(file.name) {
			return nil
		}
		return visit(file)
	})
}

func (b *directoryBucket) deleteUnfinishedUploads(ctx context.Context, prefix string, isAbandoned func(key string) bool) error {
	return b.visitFiles(ctx, prefix, false, func(file listedKey) error {
		if key := temporaryNamePattern.ReplaceAllString(file.name, ""); key == file.name || !isAbandoned(key) {
			return nil
		}
		return ignoreMissingObject(b.deleteKey(ctx, file.name))
	})
}

func (b *directoryBucket) getSize(ctx context.Context, key string) (int64, error) {
	file, err := callFilesystem(ctx, b, func() (fs.FileInfo, error) { return os.Stat(b.makePath(key)) })
	if err != nil {
		return 0, err
	}
	return file.Size(), nil
}

func (b *directoryBucket) deleteKey(ctx context.Context, key string) error {
	return b.runCall(ctx, func() error { return os.Remove(b.makePath(key)) })
}

func (*directoryBucket) close() error { return nil }

// openedFile is a file whose methods go through callFilesystem.
type openedFile struct {
	ctx    context.Context
	bucket *directoryBucket
	file   *os.File
}

func (f openedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size := len(buffer)
	data, err := callFilesystem(f.ctx, f.bucket, func() ([]byte, error) {
		data := make([]byte, size)
		count, err := f.file.ReadAt(data, offset)
		return data[:count], err
	})
	return copy(buffer, data), err
}

func (f openedFile) Close() error { return f.bucket.runCleanup(f.file.Close) }

func (b *directoryBucket) openRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	file, err := callFilesystem(ctx, b, func() (*os.File, error) { return os.Open(b.makePath(key)) })
	if err != nil {
		return nil, err
	}
	opened := openedFile{ctx: ctx, bucket: b, file: file}
	return struct {
		io.Reader
		io.Closer
	}{bufio.NewReaderSize(io.NewSectionReader(opened, offset, size), int(min(size, maxTransferSize))), opened}, nil
}

// fileUpload writes a temporary file, which commit renames.
type fileUpload struct {
	openedFile
	path string
	// directories must be synced before the file's name is durable.
	directories  []string
	unsyncedSize int
	isEnded      bool
}

// makeDirectories creates the directory of key. It returns every directory on the way to it whose entry may not be durable,
// since another writer may have created it a moment ago.
func (b *directoryBucket) makeDirectories(ctx context.Context, key string) ([]string, error) {
	return callFilesystem(ctx, b, func() (directories []string, _ error) {
		for directory := filepath.Dir(b.makePath(key)); ; directory = filepath.Dir(directory) {
			directories = append(directories, directory)
			if len(directory) > len(b.root) {
				continue
			} else if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
				return directories, b.makeMissingDirectories(directories)
			}
		}
	})
}

// makeMissingDirectories takes a directory and its ancestors, of which the last exists.
func (b *directoryBucket) makeMissingDirectories(directories []string) error {
	for _, directory := range slices.Backward(directories[:len(directories)-1]) {
		if err := os.Mkdir(directory, 0o700); errors.Is(err, fs.ErrExist) {
			continue
		} else if err != nil {
			return err
		}
		inheritOwner(directory)
	}
	return nil
}

// inheritOwner gives what root has created to the owner of its directory, so that nodes of that user can use it.
func inheritOwner(createdPath string) {
	var parent syscall.Stat_t
	if os.Geteuid() == 0 && syscall.Stat(filepath.Dir(createdPath), &parent) == nil {
		// This fails on a filesystem that maps root to another user.
		_ = os.Lchown(createdPath, int(parent.Uid), int(parent.Gid))
	}
}

func (b *directoryBucket) syncDirectories(ctx context.Context, directories []string) error {
	// Concurrent syncs share the disk's flushes.
	var group errgroup.Group
	for _, directory := range directories {
		group.Go(func() error {
			return b.runCall(ctx, func() error {
				file, err := os.Open(directory)
				if err != nil {
					return err
				}
				return syncAndClose(file)
			})
		})
	}
	return group.Wait()
}

func syncAndClose(file *os.File) error { return errors.Join(file.Sync(), file.Close()) }

func (b *directoryBucket) createFile(ctx context.Context, filePath string, openFlags int) (*os.File, error) {
	return callFilesystem(ctx, b, func() (*os.File, error) {
		defer inheritOwner(filePath)
		return os.OpenFile(filePath, openFlags|os.O_CREATE|syscall.O_NOFOLLOW, 0o666)
	})
}

// writeMarker syncs an existing file too, because its writer may not have finished, or may have failed.
func (b *directoryBucket) writeMarker(ctx context.Context, key string) error {
	directories, err := b.makeDirectories(ctx, key)
	if err != nil {
		return err
	}
	marker, err := b.createFile(ctx, b.makePath(key), os.O_RDONLY)
	if err != nil {
		return err
	} else if err := b.runCall(ctx, func() error { return syncAndClose(marker) }); err != nil {
		return err
	}
	return b.syncDirectories(ctx, directories)
}

func (b *directoryBucket) startUpload(ctx context.Context, key string) (upload, error) {
	directories, err := b.makeDirectories(ctx, key)
	if err != nil {
		return nil, err
	}
	file, err := b.createFile(ctx, fmt.Sprintf("%s.%x%s", b.makePath(key), generateNonce(), temporarySuffix), os.O_WRONLY|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	return &fileUpload{openedFile: openedFile{ctx: ctx, bucket: b, file: file}, path: b.makePath(key), directories: directories}, nil
}

func (u *fileUpload) Write(data []byte) (writtenSize int, err error) {
	for part := range slices.Chunk(data, maxTransferSize) {
		copied := bytes.Clone(part)
		count, err := callFilesystem(u.ctx, u.bucket, func() (int, error) { return u.file.Write(copied) })
		writtenSize, u.unsyncedSize = writtenSize+count, u.unsyncedSize+count
		if err == nil && u.unsyncedSize >= maxUnsyncedSize {
			u.unsyncedSize, err = 0, u.bucket.runCall(u.ctx, u.file.Sync)
		}
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func (u *fileUpload) commit() error {
	defer u.abort()
	if err := u.bucket.runCall(u.ctx, func() error { return syncAndClose(u.file) }); err != nil {
		return err
	} else if err := u.bucket.runCall(u.ctx, func() error { return os.Rename(u.file.Name(), u.path) }); err != nil {
		return err
	}
	u.isEnded = true
	return u.bucket.syncDirectories(u.ctx, u.directories)
}

func (u *fileUpload) abort() {
	if !u.isEnded {
		u.isEnded = true
		// If this fails, the collector deletes the file.
		_ = u.bucket.runCleanup(func() error { return errors.Join(u.file.Close(), os.Remove(u.file.Name())) })
	}
}

// getRootInode returns zero for a store that is no directory.
func (s *Store) getRootInode(ctx context.Context) (uint64, error) {
	directory, isDirectory := s.bucket.(*directoryBucket)
	if !isDirectory {
		return 0, nil
	}
	return callFilesystem(ctx, directory, func() (uint64, error) {
		var root syscall.Stat_t
		err := syscall.Stat(directory.root, &root)
		return root.Ino, err
	})
}
