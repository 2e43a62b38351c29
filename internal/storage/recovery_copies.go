package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// maxCopiedNameLength leaves room for the suffix of makeCopyName in a database name.
	maxCopiedNameLength = 40
	copyNameInfix       = "-unsaved-"
)

// makeCopyName adds less than recovery.VersionGap to the plan's version, so the names of two plans differ.
func (r *planRestorer) makeCopyName(name string) string {
	offset := uint64(crc32.ChecksumIEEE([]byte(name)))
	if index, isSplit := slices.BinarySearch(r.splitNames, name); isSplit {
		offset = uint64(index)
	}
	return fmt.Sprintf("%.*s%s%s", maxCopiedNameLength, name, copyNameInfix, strconv.FormatUint(uint64(r.plan.Version)+offset, 36))
}

// isCopyName reports whether name can be a result of makeCopyName.
func (r *planRestorer) isCopyName(name string) bool {
	index := strings.LastIndex(name, copyNameInfix)
	if index < 0 {
		return false
	}
	suffix, _ := strconv.ParseUint(name[index+len(copyNameInfix):], 36, 64)
	return (suffix-uint64(r.plan.Version))>>32 == 0
}

// copyUnsavedRows keeps the surviving rows of a database in a suspended one, if they may have commits that the backup lacks. live is
// zero if the name has no database, and isBehind is recovery.Plan.LacksVersion.
func (r *planRestorer) copyUnsavedRows(ctx context.Context, saved *backup.SavedDatabase, live kv.Header, isBehind bool) (copyName string, _ error) {
	copyName = r.makeCopyName(saved.Name)
	if _, err := r.client.GetDatabase(ctx, copyName); !errors.Is(err, kv.ErrDatabaseNotFound) {
		return copyName, err
	} else if live.Incarnation >= r.plan.Version {
		return "", nil
	}
	newerSpans := r.plan.ListNewerSpans(keys.MakePrefixSpan(keys.MakeDatabasePrefix(r.hashKey, saved.Name)), saved.Version)
	if _, isSplit := slices.BinarySearch(r.splitNames, saved.Name); isSplit && isBehind {
		return r.copyNewerRanges(ctx, saved, newerSpans)
	} else if live.GetCreationVersion() != saved.ID {
		return "", nil
	}
	page, err := r.client.OpenChangeLog(saved.Name).ReadChanges(ctx, r.plan.Version)
	if err != nil || page.State.PendingVersion == 0 || page.State.PendingVersion >= r.plan.Version {
		return "", err
	} else if isBehind && len(newerSpans) == 0 && (page.State.PendingVersion <= saved.Version || len(r.plan.InheritedSteps) > 0) {
		// The pending change is saved, or is the gap of a superseded plan.
		return "", nil
	}
	_, _, state, err := r.client.ExportDatabase(ctx, saved.Name)
	if err != nil {
		return "", err
	}
	return copyName, r.importCopy(ctx, copyName, live, state)
}

// copyNewerRanges serves a split database whose home is outdated or has no copy, and so does not know the commits of the other ranges.
// The copy has the surviving rows in newerSpans, and elsewhere the saved ones, which include the catalog.
func (r *planRestorer) copyNewerRanges(ctx context.Context, saved *backup.SavedDatabase, newerSpans []keys.Span) (copyName string, _ error) {
	log, dataPrefix := r.client.OpenChangeLog(saved.Name), r.makeDataPrefix(saved.Name, saved.Header.Incarnation)
	var relativeSpans []keys.Span
	for _, span := range newerSpans {
		for _, part := range span.Intersect(keys.MakePrefixSpan(dataPrefix)).Subtract(r.listRecoveredHomes(saved.Name)) {
			relativeSpans = append(relativeSpans, keys.MakeRelativeSpan(part, dataPrefix))
		}
	}
	if len(relativeSpans) == 0 {
		return "", nil
	}
	copyName = r.makeCopyName(saved.Name)
	var survivorError error
	readError, err := r.loadSavedState(ctx, saved, func(state kv.State) error {
		return r.importCopy(ctx, copyName, saved.Header, overlayState(state, relativeSpans, func(span keys.Span) kv.State {
			return recordError(log.ReadSurvivingRows(ctx, saved.Header.Incarnation, r.plan.Version, span), &survivorError)
		}))
	})
	if errors.Is(survivorError, message.StatusNotFound) || errors.Is(survivorError, message.StatusReplaced) || errors.Is(survivorError, message.StatusTooOld) {
		// The rows have been merged into the home range, or reclaimed.
		r.addDefect(fmt.Sprintf("database %q may have lost commits that its backup lacks, because its surviving rows are unreadable: %v", saved.Name, survivorError))
		return "", nil
	} else if readError != nil {
		// The restore fails too, and leaves the rows in place.
		return "", err
	}
	return copyName, err
}

func (r *planRestorer) importCopy(ctx context.Context, copyName string, header kv.Header, state kv.State) error {
	create := &message.Create{Header: kv.Header{Verifier: header.Verifier, Budget: header.Budget, IsSuspended: true}}
	_, err := r.client.ImportDatabase(ctx, copyName, create, state)
	return err
}

// recordError returns state, and stores the error of its last batch in lastError.
func recordError(state kv.State, lastError *error) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		state(func(pairs []kv.Pair, err error) bool {
			*lastError = err
			return yield(pairs, err)
		})
	}
}

// overlayState returns base with the result of readSpan in each of spans, which are disjoint and in key order.
func overlayState(base kv.State, spans []keys.Span, readSpan func(keys.Span) kv.State) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		remaining := spans
		yieldNextSpan := func() bool {
			for pairs, err := range readSpan(remaining[0]) {
				if !yield(pairs, err) || err != nil {
					return false
				}
			}
			remaining = remaining[1:]
			return true
		}
		for pairs, err := range base {
			if err != nil {
				yield(nil, err)
				return
			}
			for len(remaining) > 0 {
				compareKey := func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) }
				start, _ := slices.BinarySearchFunc(pairs, remaining[0].Start, compareKey)
				end, _ := slices.BinarySearchFunc(pairs, remaining[0].End, compareKey)
				if end == len(pairs) {
					pairs = pairs[:start]
					break
				} else if !yield(pairs[:start], nil) || !yieldNextSpan() {
					return
				}
				pairs = pairs[end:]
			}
			if !yield(pairs, nil) {
				return
			}
		}
		for len(remaining) > 0 {
			if !yieldNextSpan() {
				return
			}
		}
	}
}
