// Command overlay-benchmark compares a plain copy with a copy-on-write clone, in the dev cluster of BALTRADB_DATA_DIR.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
)

// Each clone changes every changeInterval-th row.
const indexID, rowsPerMegabyte, changeInterval = keys.FirstUserIndexID, 4000, 100

var (
	ctx          = context.Background()
	header       = kv.Header{Budget: admission.Budget{RUPerSecond: 1e9, BurstRU: 1e10, MaxStorageSize: 1 << 40}}
	changedValue = []byte("changed")
	tableEnd     = keys.MakeIndexSpan(indexID).End
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func makeKey(number int) []byte {
	return binary.BigEndian.AppendUint32(keys.AppendIndexID(nil, indexID), uint32(number))
}

func measureMilliseconds(run func() error) float64 {
	startTime := time.Now()
	checkError(run())
	return 1000 * time.Since(startTime).Seconds()
}

func main() {
	manifest, err := devcluster.ReadManifest(os.Getenv("BALTRADB_DATA_DIR"))
	checkError(err)
	cluster, err := control.Connect(ctx, control.Config{JoinAddresses: []string{manifest.Nodes[0].GetFlagValue("--listen")}, Logger: slog.New(slog.DiscardHandler)})
	checkError(err)
	client := kvclient.New(kvclient.Config{Sender: cluster.GetSender(), HashKey: cluster.GetIdentity().HashKey})
	fmt.Println("MB design: clone ms | point p50 µs, reads/s | 20 rows p50 µs, reads/s | scan ms | source deletion ms")
	for _, megabytes := range []int{5, 100} {
		compareClones(client, megabytes)
	}
}

func compareClones(client *kvclient.Client, megabytes int) {
	source, rowCount := fmt.Sprint("source", megabytes), megabytes*rowsPerMegabyte
	pairs := make([]kv.Pair, rowCount)
	for number := range pairs {
		pairs[number] = kv.Pair{Key: makeKey(number), Value: make([]byte, 245)}
		rand.Read(pairs[number].Value[:128])
	}
	_, err := client.CreateDatabaseFrom(ctx, source, header, func(yield func([]kv.Pair, error) bool) { yield(pairs, nil) })
	checkError(err)
	var overlay *kvclient.Overlay
	overlayTime := measureMilliseconds(func() (err error) {
		overlay, err = client.CreateOverlay(ctx, source+"_overlay", source)
		return err
	})
	copyTime := measureMilliseconds(func() error {
		_, _, state, err := client.ExportDatabase(ctx, source)
		checkError(err)
		_, err = client.CreateDatabaseFrom(ctx, source+"_copy", header, state)
		return err
	})
	copied, _, _, err := client.OpenDatabase(ctx, source+"_copy", 0)
	checkError(err)
	for _, clone := range []kv.Database{copied, overlay} {
		txn := clone.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
		for number := 0; number < rowCount; number += changeInterval {
			pairs[number].Value = changedValue
			checkError(txn.Put(pairs[number].Key, changedValue))
		}
		_, err = txn.Commit(ctx)
		checkError(err)
	}
	// The base images and the flushes end meanwhile.
	time.Sleep(5 * time.Second)
	copyReads := measureReads(pairs, func(read kv.Read) (kv.Result, error) { return kvclient.ReadOnce(ctx, copied, 0, read) })
	overlayReads := measureReads(pairs, func(read kv.Read) (kv.Result, error) { return overlay.Read(ctx, read) })
	detachTime := measureMilliseconds(func() error { return overlay.DetachSource(ctx) })
	deletionTime := measureMilliseconds(func() error { return client.DeleteDatabase(ctx, source) })
	fmt.Printf("%d copy: %.1f | %s | %.1f\n", megabytes, copyTime, copyReads, deletionTime)
	fmt.Printf("%d overlay: %.1f | %s | %.1f\n", megabytes, overlayTime, overlayReads, detachTime+deletionTime)
}

func measureReads(expected []kv.Pair, readPage func(kv.Read) (kv.Result, error)) (figures string) {
	readRows := func(first, count int) error {
		read := kv.Read{Start: makeKey(first)}
		if count > 1 {
			read.End, read.Limit = tableEnd, count
		}
		for remaining := expected[first : first+count]; len(remaining) > 0; {
			result, err := readPage(read)
			checkError(err)
			for _, pair := range result.Pairs[:min(len(result.Pairs), len(remaining))] {
				if !bytes.Equal(pair.Value, remaining[0].Value) {
					return fmt.Errorf("key %x has a wrong value", remaining[0].Key)
				}
				remaining = remaining[1:]
			}
			if !read.Advance(result) && len(remaining) > 0 {
				return fmt.Errorf("key %x is missing", remaining[0].Key)
			}
		}
		return nil
	}
	const readerCount, readCount = 64, 1000
	for _, rowCount := range []int{1, 20} {
		readAt := func(step int) error { return readRows(step*7919%(len(expected)-rowCount), rowCount) }
		duration := measureMilliseconds(func() error {
			var readers sync.WaitGroup
			for reader := range readerCount {
				readers.Go(func() {
					for step := range readCount {
						checkError(readAt(reader*readCount + step))
					}
				})
			}
			readers.Wait()
			return nil
		})
		latencies := make([]float64, readCount)
		for step := range latencies {
			latencies[step] = measureMilliseconds(func() error { return readAt(step) })
		}
		slices.Sort(latencies)
		figures += fmt.Sprintf("%.0f %.0f | ", 1000*latencies[readCount/2], 1000*readerCount*readCount/duration)
	}
	return figures + fmt.Sprintf("%.1f", measureMilliseconds(func() error { return readRows(0, len(expected)) }))
}
