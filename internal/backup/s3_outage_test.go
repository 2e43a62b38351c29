package backup

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/s3blob"
)

// unavailableS3 answers 503 from startTime to endTime, and otherwise accepts a multipart upload.
type unavailableS3 struct {
	startTime, endTime time.Time
	parts              sync.Map
}

func (s *unavailableS3) Do(request *http.Request) (*http.Response, error) {
	status, content := http.StatusOK, "<Result><UploadId>1</UploadId></Result>"
	if now := time.Now(); !now.Before(s.startTime) && now.Before(s.endTime) {
		status = http.StatusServiceUnavailable
		if request.Body != nil {
			// The next attempt must rewind the body.
			_, _ = request.Body.Read(make([]byte, 1))
		}
	} else if number := request.URL.Query().Get("partNumber"); number != "" {
		body, _ := io.ReadAll(request.Body)
		s.parts.Store(number, body)
	}
	return &http.Response{StatusCode: status, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(content))}, nil
}

func TestLongImageOutlastsAnOutage(t *testing.T) {
	options := openMockS3Store(t, nil).bucket.(*s3Bucket).client.Options()
	content := []byte(makeRandomValue(3 * minPartSize))
	for name, testCase := range map[string]struct {
		delay, duration time.Duration
		// sentSize bytes are written before the outage.
		sentSize     int
		isSuccessful bool
	}{
		"during a part":        {delay: time.Hour, duration: 9 * time.Minute, sentSize: 2 * minPartSize, isSuccessful: true},
		"during the commit":    {delay: time.Hour, duration: 9 * time.Minute, sentSize: len(content), isSuccessful: true},
		"in the first segment": {delay: time.Second, duration: time.Minute, sentSize: 2 * minPartSize},
		"too long":             {delay: time.Hour, duration: 11 * time.Minute, sentSize: 2 * minPartSize},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := &unavailableS3{startTime: time.Now().Add(testCase.delay), endTime: time.Now().Add(testCase.delay + testCase.duration)}
				client := s3.New(options, func(options *s3.Options) {
					options.HTTPClient, options.Credentials = server, aws.AnonymousCredentials{}
					// The checksum of a part in each of hundreds of attempts takes minutes under the race detector.
					options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
				})
				opened, err := s3blob.OpenBucket(context.Background(), client, "backup", nil)
				require.NoError(t, err)
				defer opened.Close()
				store := &Store{bucket: &s3Bucket{bucket: opened}}
				segments := newSegmentWriter(t.Context(), &extentWriter{config: &Config{Store: store}})
				defer segments.stop()
				object, err := store.startUpload(segments.ctx, "archive")
				require.NoError(t, err)
				defer object.abort()
				_, err = object.Write(content[:testCase.sentSize])
				require.NoError(t, err)
				time.Sleep(testCase.delay)
				if _, err = object.Write(content[testCase.sentSize:]); err == nil {
					err = object.commit()
				}
				require.Equal(t, testCase.isSuccessful, err == nil, "error: %v", err)
				if lastPart, _ := server.parts.Load("3"); err == nil {
					require.True(t, bytes.Equal(content[2*minPartSize:], lastPart.([]byte)))
				}
			})
		})
	}
}
