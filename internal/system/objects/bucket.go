package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"shoal/internal/system/wait"
)

const (
	// A request fails once no byte has moved for stallLimit.
	stallLimit = 20 * time.Second
	// A call gives up after patience, or after firstPatience if the bucket has never answered, as its address may be wrong.
	patience, firstPatience = 3 * time.Minute, 3 * time.Second
	leastPause, mostPause   = 10 * time.Millisecond, 2 * time.Second
	// An upload in parts that is killed leaves them behind unseen, so only an object over singleBytes is sent that way.
	singleBytes = 4 << 30
	// A key can have 1,024 bytes.
	mostPrefixBytes = 900
)

// bucket is a Store in S3. The library repeats neither a read that is cut nor a page of a list, so all repeating is done here.
type bucket struct {
	client       *minio.Core
	name, prefix string
	stall        time.Duration
	answered     atomic.Bool
	// doubted has the names of the objects that a request may yet delete.
	doubted sync.Map
}

// SplitAddress returns the parts of s3://bucket/prefix.
func SplitAddress(address string) (bucket, prefix string, _ error) {
	scheme, rest, _ := strings.Cut(address, "://")
	bucket, prefix, _ = strings.Cut(strings.TrimRight(rest, "/"), "/")
	if !strings.EqualFold(scheme, "s3") || s3utils.CheckValidBucketName(bucket) != nil || strings.Contains(bucket, ":") || len(prefix) > mostPrefixBytes || prefix != "" && checkName(prefix) != nil {
		return "", "", errors.New("a bucket's address is s3://bucket or s3://bucket/prefix; its host and keys come from the AWS_* variables")
	}
	return bucket, prefix, nil
}

func openBucket(address string, env Env) (_ Store, err error) {
	b := &bucket{stall: stallLimit}
	if b.name, b.prefix, err = SplitAddress(address); err == nil {
		b.client, err = newClient(env, func() time.Duration { return b.stall })
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

func (b *bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

// final is a failure that is not the bucket's.
type final struct{ error }

// retry gives try an object's key.
func (b *bucket) retry(ctx context.Context, name string, try func(key string) error) error {
	if err := checkName(name); err != nil {
		return err
	}
	for began, pause := time.Now(), leastPause; ; pause = min(2*pause, mostPause) {
		err, limit := try(path.Join(b.prefix, name)), firstPatience
		if own, ok := errors.AsType[final](err); ok {
			return own.error
		} else if err == nil {
			b.answered.Store(true)
			return nil
		} else if b.answered.Load() {
			limit = patience
		}
		reply := minio.ToErrorResponse(err)
		switch {
		case reply.Code == minio.NoSuchKey:
			err = fs.ErrNotExist
		case !mayPass(reply) || pause > 2*leastPause && time.Since(began) > limit:
		case wait.Sleep(ctx, pause/2+rand.N(pause/2)):
			continue
		case !errors.Is(err, ctx.Err()):
			err = fmt.Errorf("%w, after %w", ctx.Err(), err)
		}
		return fmt.Errorf("%s: %w", strings.TrimSuffix(b.String()+"/"+name, "/."), err)
	}
}

// mayPass is also true if there was no reply.
func mayPass(reply minio.ErrorResponse) bool {
	switch reply.Code {
	case "RequestTimeout", "IncompleteBody", "BadDigest", "ExpiredToken", "OperationAborted":
		return true
	}
	status := reply.StatusCode
	return status < http.StatusMultipleChoices || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}

// isRefusal reports whether a request is sure to have no effect. A proxy may answer with a server's error for one that is still on its way.
func isRefusal(reply minio.ErrorResponse) bool {
	return reply.Code == "SlowDown" || reply.StatusCode >= http.StatusMultipleChoices && reply.StatusCode < http.StatusInternalServerError
}

// watched remembers a failure to read what is being put.
type watched struct {
	io.ReaderAt
	failure atomic.Pointer[final]
}

func (w *watched) ReadAt(data []byte, offset int64) (int, error) {
	n, err := w.ReaderAt.ReadAt(data, offset)
	if n < len(data) {
		w.failure.Store(&final{err})
	}
	return n, err
}

func (b *bucket) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	// The server checks the MD5, which is the one checksum that all of them know.
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true, DisableMultipart: size <= singleBytes}
	return b.retry(ctx, name, func(key string) error {
		source := &watched{ReaderAt: data}
		_, err := b.client.Client.PutObject(ctx, b.name, key, io.NewSectionReader(source, 0, size), size, options)
		if failure := source.failure.Load(); failure != nil {
			return *failure
		}
		return err
	})
}

func (b *bucket) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if length == 0 {
		return http.NoBody, nil
	}
	d := &download{ctx: ctx, bucket: b, name: name, offset: offset, left: length}
	if err := b.retry(ctx, name, d.open); err != nil {
		return nil, err
	}
	return d, nil
}

// download goes on where a reply was cut.
type download struct {
	ctx    context.Context
	bucket *bucket
	name   string
	// left is negative until it is known.
	offset, left int64
	etag         string
	body         io.ReadCloser
}

func (d *download) open(key string) error {
	var options minio.GetObjectOptions
	if d.left > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", d.offset, d.offset+d.left-1))
	} else if d.offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	}
	body, info, header, err := d.bucket.client.GetObject(d.ctx, d.bucket.name, key, options)
	switch {
	case err != nil:
		return err
	case d.etag != "" && d.etag != info.ETag:
		err = errors.New("it was replaced while it was read")
	case d.offset > 0 && header.Get("Content-Range") == "":
		err = errors.New("the server does not give parts of objects")
	default:
		if d.body, d.etag = body, info.ETag; info.Size >= 0 && (d.left < 0 || info.Size < d.left) {
			d.left = info.Size
		}
		return nil
	}
	return final{errors.Join(fmt.Errorf("%s/%s: %w", d.bucket, d.name, err), body.Close())}
}

func (d *download) Read(data []byte) (n int, _ error) {
	if d.left == 0 {
		return 0, io.EOF
	} else if d.left > 0 {
		data = data[:min(int64(len(data)), d.left)]
	}
	err := d.bucket.retry(d.ctx, d.name, func(key string) (err error) {
		if d.body == nil {
			if err := d.open(key); err != nil {
				return err
			}
		}
		n, err = d.body.Read(data)
		if d.offset, d.left = d.offset+int64(n), d.left-int64(n); errors.Is(err, io.EOF) {
			d.left = 0
		} else if err != nil {
			if _ = d.Close(); n == 0 { // It has failed already.
				return err
			}
		}
		return nil
	})
	return n, err
}

func (d *download) Close() (err error) {
	if d.body != nil {
		d.body, err = nil, d.body.Close()
	}
	return err
}

// List sorts the names itself, since not every bucket does.
func (b *bucket) List(ctx context.Context, dir string) (all []Info, _ error) {
	for token, hasMore := "", true; hasMore; {
		var page minio.ListBucketV2Result
		err := b.retry(ctx, path.Clean(dir), func(key string) (err error) {
			page, err = b.listPage(ctx, strings.TrimPrefix(key+"/", "./"), token)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			if !strings.HasSuffix(object.Key, "/") {
				all = append(all, Info{path.Join(dir, path.Base(object.Key)), object.Size, object.LastModified})
			}
		}
		token, hasMore = page.NextContinuationToken, page.IsTruncated
	}
	return inOrder(all), nil
}

// listPage fails if the reply is that to another request. The library's call has no context, so it may be left to end by itself.
func (b *bucket) listPage(ctx context.Context, prefix, token string) (none minio.ListBucketV2Result, _ error) {
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	var page minio.ListBucketV2Result
	done := make(chan error, 1)
	go func() {
		var err error
		page, err = b.client.ListObjectsV2(b.name, prefix, "", token, "/", 0)
		done <- err
	}()
	select {
	case <-ctx.Done():
		return none, ctx.Err()
	case err := <-done:
		if err != nil {
			return none, err
		}
	}
	decoded, _ := url.QueryUnescape(page.Prefix) // Servers differ in whether they encode it.
	isElsewhere := func(object minio.ObjectInfo) bool { return !strings.HasPrefix(object.Key, prefix) }
	switch {
	case page.Prefix != "" && page.Prefix != prefix && decoded != prefix, slices.ContainsFunc(page.Contents, isElsewhere):
		return none, errors.New("the reply lists another prefix")
	case page.IsTruncated && page.NextContinuationToken == token:
		return none, errors.New("the reply repeats a page of the list")
	}
	return page, nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	err := b.retry(ctx, name, func(key string) error {
		err := b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{})
		if err != nil && !isRefusal(minio.ToErrorResponse(err)) {
			b.doubted.Store(name, true)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
