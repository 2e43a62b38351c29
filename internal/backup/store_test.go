package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// openMockS3Store returns a store whose requests go to handler, with the number of the request from 1 on.
func openMockS3Store(t *testing.T, handler func(number int64, writer http.ResponseWriter, request *http.Request)) *Store {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler(requestCount.Add(1), writer, request)
	}))
	t.Cleanup(server.Close)
	location := "s3://backup?region=us-east-1&use_path_style=true&endpoint=" + server.URL
	store, err := OpenStore(t.Context(), location)
	require.NoError(t, err)
	store.bucket, err = openS3Bucket(t.Context(), network.System, location, time.Second)
	require.NoError(t, err)
	return store
}

func TestUnansweredUploadIsRepeated(t *testing.T) {
	store := openMockS3Store(t, func(number int64, _ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if number == 1 {
			<-request.Context().Done()
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	object, err := store.startObject(ctx, 1, true, nil)
	require.NoError(t, err)
	require.NoError(t, object.commit())
}

func TestCopyOfALargeObjectFitsInThePartsOfAnUpload(t *testing.T) {
	const objectSize = 79 << 30
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var partSize atomic.Int64
	target := openMockS3Store(t, func(_ int64, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("uploads") {
			_, _ = io.WriteString(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		} else if request.URL.Query().Has("partNumber") {
			size, _ := io.Copy(io.Discard, request.Body)
			partSize.CompareAndSwap(0, size)
			cancel()
		}
	})
	source, err := OpenStore(ctx, t.TempDir())
	require.NoError(t, err)
	require.NoError(t, source.writeMarker(ctx, "sparse"))
	require.NoError(t, os.Truncate(filepath.Join(source.location, "sparse"), objectSize))
	require.Error(t, copyObject(ctx, source, target, "sparse"))
	require.Greater(t, partSize.Load()*maxPartCount, int64(objectSize))
}

func TestStalledResponseIsContinued(t *testing.T) {
	content := []byte(makeRandomValue(1000))
	store := openMockS3Store(t, func(number int64, writer http.ResponseWriter, request *http.Request) {
		if number > 1 {
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
			return
		}
		writer.Header().Set("Content-Length", fmt.Sprint(len(content)))
		_, _ = writer.Write(content[:100])
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	actual, err := store.readRange(ctx, message.ObjectID{}, 0, int64(len(content)))
	require.NoError(t, err)
	require.Equal(t, content, actual)
}

func TestSilentStoreFailsTheReplayOfALargeExtent(t *testing.T) {
	store := openMockS3Store(t, func(_ int64, _ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var actual error
	for _, err := range store.replayChain(ctx, []message.Extent{{IsBase: true, Size: maxPrefetchSize + 1}}, latestPosition) {
		actual = err
	}
	require.ErrorIs(t, actual, errNoProgress)
}

// observedBucket calls beforeUpload for each upload, which it can fail.
type observedBucket struct {
	bucket
	beforeUpload func(ctx context.Context, key string) error
}

func (b observedBucket) startUpload(ctx context.Context, key string) (upload, error) {
	if err := b.beforeUpload(ctx, key); err != nil {
		return nil, err
	}
	return b.bucket.startUpload(ctx, key)
}

func TestSharedObjectMayTakeAsLongAsItsJobs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, idleInterval)
	f.stopUploader()
	f.createDatabase("app")
	var remaining time.Duration
	f.config.Store.bucket = observedBucket{f.config.Store.bucket, func(ctx context.Context, _ string) error {
		deadline, _ := ctx.Deadline()
		remaining = time.Until(deadline)
		return nil
	}}
	require.NoError(t, NewUploader(f.config, idleInterval).UploadDatabase(t.Context(), "app"))
	require.Greater(t, remaining, 10*time.Minute)
}

type httpClientFunc func(*http.Request) (*http.Response, error)

func (f httpClientFunc) Do(request *http.Request) (*http.Response, error) { return f(request) }

func TestSlowTransferOutlastsTheProgressTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, timeout = 10, time.Second
		readSlowly := func(ctx context.Context, body io.Reader, delay time.Duration) error {
			for range size {
				time.Sleep(delay)
				_, _ = body.Read(make([]byte, 1))
			}
			return ctx.Err()
		}
		var requestContext context.Context
		client := progressClient{timeout: timeout, record: new(stallRecord), HTTPClient: httpClientFunc(func(request *http.Request) (*http.Response, error) {
			requestContext = request.Context()
			return &http.Response{Body: io.NopCloser(bytes.NewReader(make([]byte, size)))}, readSlowly(requestContext, request.Body, timeout/2)
		})}
		response, err := client.Do(httptest.NewRequest(http.MethodPut, "/", bytes.NewReader(make([]byte, size))))
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, readSlowly(requestContext, response.Body, 2*timeout))
	})
}

func TestSilentDirectoryObeysTheContext(t *testing.T) {
	t.Parallel()
	// Opening a pipe without a writer blocks, as every call to a silent filesystem does.
	path := filepath.Join(t.TempDir(), "store")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	store, err := OpenStore(t.Context(), path)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, store.visitNames(ctx, "", func(listedKey) bool { return true }), context.DeadlineExceeded)
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}

func TestUnreadableDirectoryFailsARecovery(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.createDatabase("app")
	f.waitUntilUploaded()
	// A loop of links is unreadable for root too.
	require.NoError(t, os.Symlink("deleted", filepath.Join(f.directory, "deleted")))
	_, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}}.Run(t.Context())
	require.ErrorIs(t, err, syscall.ELOOP)
}

func TestUnfinishedUploadsAreCollected(t *testing.T) {
	t.Parallel()
	checkUnfinishedUploads(t, newFixture(t, fastInterval))
}

func checkUnfinishedUploads(t *testing.T, f *fixture) {
	store := f.config.Store
	listUnfinishedKeys := func() (unfinishedKeys []string) {
		require.NoError(t, store.deleteUnfinishedUploads(t.Context(), "", func(key string) bool {
			if strings.Contains(key, "/archives/") {
				unfinishedKeys = append(unfinishedKeys, key)
			}
			return false
		}))
		return unfinishedKeys
	}
	startArchive := func() string {
		archive, err := store.startObject(t.Context(), f.GetWallTime().UnixMicro(), true, nil)
		require.NoError(t, err)
		t.Cleanup(archive.abort)
		// This is above the size from which S3 gets an object in parts.
		_, err = archive.Write(make([]byte, 33<<20))
		require.NoError(t, err)
		return store.makeObjectKey(archive.id)
	}
	abandonedKey := startArchive()
	f.passWindow()
	runningKey := startArchive()
	require.ElementsMatch(t, []string{abandonedKey, runningKey}, listUnfinishedKeys())
	require.NoError(t, NewCollector(f.config).CollectGarbage(t.Context(), f))
	require.Equal(t, []string{runningKey}, listUnfinishedKeys())
}

func TestUnansweredRequestIsRecordedAsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var record stallRecord
		client := progressClient{timeout: 2 * stallTime, record: &record, HTTPClient: httpClientFunc(func(request *http.Request) (*http.Response, error) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		})}
		_, err := client.Do(httptest.NewRequest(http.MethodPut, "/", nil)) //nolint:bodyclose // The request fails.
		require.ErrorIs(t, err, errNoProgress)
		require.True(t, record.hasStalledWithin(stallTime))
	})
}

func TestNewChangeDoesNotWaitWhileARequestIsStalled(t *testing.T) {
	link, directory := new(s3Bucket), &directoryBucket{}
	for stalled, sendRequest := range map[bucket]func(ctx context.Context, call func() error){
		link: func(_ context.Context, call func() error) {
			answer := httpClientFunc(func(*http.Request) (*http.Response, error) { return nil, call() })
			client := progressClient{timeout: progressTimeout, record: &link.stallRecord, HTTPClient: answer}
			_, _ = client.Do(httptest.NewRequest(http.MethodPut, "/", nil)) //nolint:bodyclose // The request fails.
		},
		directory: func(ctx context.Context, call func() error) {
			directory.slots = semaphore.NewWeighted(1)
			_ = directory.runCall(ctx, call)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			uploader := NewUploader(Config{Store: &Store{bucket: stalled}}, DefaultInterval)
			isNewChangeHeld := uploader.isNewChangeHeld
			go sendRequest(t.Context(), func() error {
				time.Sleep(stallTime + 2*time.Second)
				return errNoProgress
			})
			time.Sleep(stallTime - time.Second)
			require.True(t, isNewChangeHeld())
			time.Sleep(2*time.Second + time.Millisecond)
			require.False(t, isNewChangeHeld())
			time.Sleep(2 * time.Second)
			require.True(t, isNewChangeHeld())
		})
	}
}

func (u *Uploader) isNewChangeHeld() bool {
	now := u.config.getTime()
	u.answerTime.Store(now)
	u.ObserveChange("app", now, false)
	return u.ExpediteUpload("app", now)
}

func TestLateRoundMeansASilentStoreOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := new(s3Bucket)
		uploader := NewUploader(Config{Store: &Store{bucket: link}}, DefaultInterval)
		client := progressClient{timeout: progressTimeout, record: &link.stallRecord, HTTPClient: httpClientFunc(func(request *http.Request) (*http.Response, error) {
			for range 3 {
				_, _ = request.Body.Read(make([]byte, 1))
				time.Sleep(stallTime - time.Second)
				require.False(t, uploader.isStoreSilent())
			}
			return &http.Response{Body: http.NoBody}, nil
		})}
		time.Sleep(DefaultInterval + 2*maxAnswerDelay)
		require.True(t, uploader.isStoreSilent())
		response, err := client.Do(httptest.NewRequest(http.MethodPut, "/", bytes.NewReader(make([]byte, 3))))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		time.Sleep(stallTime - time.Second)
		require.False(t, uploader.isStoreSilent())
		time.Sleep(2 * time.Second)
		require.True(t, uploader.isStoreSilent())
	})
}

func TestSilentFilesystemCallIsRecordedAsAStallAndFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, mayReturn := &directoryBucket{slots: semaphore.NewWeighted(1)}, make(chan error)
		defer close(mayReturn)
		require.ErrorIs(t, directory.runCall(t.Context(), func() error { return <-mayReturn }), errNoProgress)
		require.True(t, directory.hasStalledWithin(progressTimeout))
	})
}
