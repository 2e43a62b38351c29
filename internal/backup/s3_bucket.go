package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	"gocloud.dev/blob/s3blob"

	"github.com/baltra/baltradb/internal/network"
)

// maxIdleConnectionCount lets the concurrent requests of a restore reuse their connections.
const maxIdleConnectionCount = 256

// s3Bucket is a bucket of the S3 API, or the part of it that has keyPrefix.
type s3Bucket struct {
	stallRecord
	bucket          *blob.Bucket
	client          *s3.Client
	name, keyPrefix string
}

// openS3Bucket makes each attempt of a request fail after attemptTimeout without progress.
func openS3Bucket(ctx context.Context, sockets network.Network, location string, attemptTimeout time.Duration) (*s3Bucket, error) {
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	query := parsed.Query()
	opened := &s3Bucket{name: parsed.Host, keyPrefix: query.Get("prefix")}
	query.Del("prefix")
	// Blocks have their own checksums. A ranged response has none, which the SDK would print for each request.
	query.Set("response_checksum_validation", "when_required")
	parsed.RawQuery = query.Encode()
	// The opener turns the URL into a client and options, but takes no HTTP client.
	var opener s3blob.URLOpener
	configured, err := opener.OpenBucketURL(ctx, parsed)
	if err != nil {
		return nil, err
	}
	defer configured.Close()
	configured.As(&opened.client)
	opened.client = s3.New(opened.client.Options(), func(options *s3.Options) {
		client := options.HTTPClient.(*awshttp.BuildableClient).WithDialerOptions(limitUnsentSize)
		client = client.WithTransportOptions(func(transport *http.Transport) {
			transport.DialContext = sockets.MakeDialFunc(client.GetDialer())
			transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
		})
		options.HTTPClient = progressClient{client, attemptTimeout, &opened.stallRecord}
		options.Retryer = progressRetryer{options.Retryer}
		options.APIOptions = append(options.APIOptions, outageMiddleware{options.Retryer}.addToStack)
	})
	if opened.bucket, err = s3blob.OpenBucket(ctx, opened.client, opened.name, &opener.Options); err != nil {
		return nil, err
	}
	opened.bucket = blob.PrefixedBucket(opened.bucket, opened.keyPrefix)
	return opened, nil
}

func (b *s3Bucket) close() error { return b.bucket.Close() }

func (b *s3Bucket) visitKeys(ctx context.Context, prefix string, isShallow bool, visit func(listedKey) error) error {
	options := &blob.ListOptions{Prefix: prefix}
	if isShallow {
		options.Delimiter = "/"
	}
	for token := blob.FirstPageToken; len(token) > 0; {
		page, nextToken, err := b.bucket.ListPage(ctx, token, maxListedNameCount, options)
		for index := 0; err == nil && index < len(page); index++ {
			err = visit(listedKey{name: page[index].Key, size: page[index].Size, writeTime: page[index].ModTime})
		}
		if err != nil {
			return err
		}
		token = nextToken
	}
	return nil
}

// deleteUnfinishedUploads lists the whole bucket's, because MinIO takes a prefix for a whole key.
func (b *s3Bucket) deleteUnfinishedUploads(ctx context.Context, prefix string, isAbandoned func(key string) bool) error {
	for pages := s3.NewListMultipartUploadsPaginator(b.client, &s3.ListMultipartUploadsInput{Bucket: &b.name}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return fmt.Errorf("list unfinished uploads, which needs s3:ListBucketMultipartUploads: %w", err)
		}
		for _, listed := range page.Uploads {
			if key := aws.ToString(listed.Key); !strings.HasPrefix(key, b.keyPrefix+prefix) || !isAbandoned(key[len(b.keyPrefix):]) {
				continue
			} else if _, err := b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &b.name, Key: listed.Key, UploadId: listed.UploadId}); err != nil {
				return fmt.Errorf("delete an unfinished upload, which needs s3:AbortMultipartUpload: %w", err)
			}
		}
	}
	return nil
}

func (b *s3Bucket) getSize(ctx context.Context, key string) (int64, error) {
	attributes, err := b.bucket.Attributes(ctx, key)
	if err != nil {
		return 0, err
	}
	return attributes.Size, nil
}

func (b *s3Bucket) openRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	return b.bucket.NewRangeReader(ctx, key, offset, size, nil)
}

func (b *s3Bucket) deleteKey(ctx context.Context, key string) error { return b.bucket.Delete(ctx, key) }

func (b *s3Bucket) writeMarker(ctx context.Context, key string) error {
	if exists, err := b.bucket.Exists(ctx, key); exists || err != nil {
		return err
	}
	return writeEmptyObject(ctx, b, key)
}

// S3 allows maxPartCount parts of up to maxPartSize bytes. An upload buffers three, so they are as small as its size permits.
const minPartSize, maxPartSize, maxPartCount = 8 << 20, 5 << 30, 10_000

type expectedSizeKey struct{}

// withExpectedSize lets the uploads of the result reach four times size, which covers the changes during a long image.
func withExpectedSize(ctx context.Context, size int64) context.Context {
	return context.WithValue(ctx, expectedSizeKey{}, size)
}

func getPartSize(ctx context.Context) int {
	expectedSize, _ := ctx.Value(expectedSizeKey{}).(int64)
	return int(min(max(minPartSize, 4*(1+expectedSize/maxPartCount)), maxPartSize))
}

type s3Upload struct {
	*blob.Writer
	cancel context.CancelFunc
}

func (b *s3Bucket) startUpload(ctx context.Context, key string) (upload, error) {
	ctx, cancel := context.WithCancel(ctx)
	writer, err := b.bucket.NewWriter(ctx, key, &blob.WriterOptions{ContentType: "application/octet-stream", MaxConcurrency: 2, BufferSize: getPartSize(ctx)})
	if err != nil {
		cancel()
		return nil, err
	}
	return &s3Upload{Writer: writer, cancel: cancel}, nil
}

// abort leaves the parts of a large object to the collector.
func (u *s3Upload) abort() {
	u.cancel()
	if u.Writer != nil {
		_ = u.commit()
	}
}

func (u *s3Upload) commit() error {
	defer u.cancel()
	writer := u.Writer
	u.Writer = nil
	return writer.Close()
}
