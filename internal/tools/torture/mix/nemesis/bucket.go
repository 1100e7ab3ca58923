package nemesis

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"shoal/internal/tools/torture/mix/loads"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const (
	bucketPort = 10900 // and the next seven
	// The harness itself signs nothing, and makes the bucket as nobody.
	bucketUsers = `{"identities": [{"name": "anonymous", "actions": ["Admin"]},
		{"name": "nodes", "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}], "actions": ["Admin"]}]}`
	weedFlags = `server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=1024 -volume.max=100
		-volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.config=users.json -s3.iam=false -s3.port.iceberg=0 -s3.localSocket=s3.sock`
)

// StartBucket runs an S3 server, which ends with this program. Nodes that start afterwards reach it, and no other.
func StartBucket(ctx context.Context, r *traffic.Run) error {
	if err := runner.CheckIsolated("a bucket"); err != nil {
		return err
	}
	dir, url := filepath.Join(r.Dir, "torture-bucket"), fmt.Sprint("http://127.0.0.1:", bucketPort)
	weed := exec.Command("weed", strings.Fields(weedFlags)...)
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		weed.Args = append(weed.Args, fmt.Sprintf("-%s.port=%d", part, bucketPort+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, bucketPort+2*i+1))
	}
	weed.Dir, weed.Env = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}
	err := errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, "users.json"), []byte(bucketUsers), 0o600), os.Unsetenv("AWS_CA_BUNDLE"))
	for name, value := range map[string]string{"ENDPOINT_URL": url, "ENDPOINT_URL_S3": url, "REGION": "us-east-1", "EC2_METADATA_DISABLED": "true",
		"ACCESS_KEY_ID": "test-key", "SECRET_ACCESS_KEY": "test-secret", "SESSION_TOKEN": ""} {
		err = errors.Join(err, os.Setenv("AWS_"+name, value))
	}
	if err != nil {
		return err
	}
	if r.Bucket, err = r.Spawn("bucket", weed); err != nil {
		return err
	}
	return traffic.Retry(ctx, func() error {
		_ = put(ctx, r, url+"/"+loads.BucketName, "") // It may be there already.
		return put(ctx, r, url+"/"+loads.BucketName+"/probe", "x")
	})
}

func put(ctx context.Context, r *traffic.Run, url, body string) error {
	ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, "PUT", url, strings.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := r.HTTP.RoundTrip(req)
	if err != nil {
		return err
	}
	if resp.Body.Close(); resp.StatusCode != http.StatusOK {
		return fmt.Errorf("the S3 server gave %s", resp.Status)
	}
	return nil
}

// noBucket pauses the S3 server.
func (m *nemesis) noBucket(ctx context.Context) error {
	return errors.Join(m.Bucket.Signal(syscall.SIGSTOP), waitFor(ctx, 8*time.Second), m.Bucket.Signal(syscall.SIGCONT))
}
