package objects

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"net"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// MostConnections is how many a Store keeps open to a bucket.
const MostConnections = 256

// newClient returns one that tries each request once, and fails it if no byte moves for stall.
func newClient(env Env, stall func() time.Duration) (*minio.Core, error) {
	endpoint, err := url.Parse(cmp.Or(env.get("AWS_ENDPOINT_URL_S3"), env.get("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be http:// or https:// and a host, with no path")
	}
	keys, err := findCredentials(env)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = MostConnections, MostConnections
	if bundle := env.get("AWS_CA_BUNDLE"); bundle != "" {
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if text, err := os.ReadFile(bundle); !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(text) {
			return nil, errors.Join(errors.New("AWS_CA_BUNDLE has no certificate"), err)
		}
	}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: stall()}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return impatient{connection, stall()}, nil
	}
	return minio.NewCore(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Transport: checkedTransport{transport}, MaxRetries: 1,
		Region: cmp.Or(env.get("AWS_REGION"), env.get("AWS_DEFAULT_REGION")),
	})
}

// findCredentials asks the machine's metadata service only if it is told to.
func findCredentials(env Env) (*credentials.Credentials, error) {
	if id, secret := env.get("AWS_ACCESS_KEY_ID"), env.get("AWS_SECRET_ACCESS_KEY"); id != "" && secret != "" {
		return credentials.NewStaticV4(id, secret, env.get("AWS_SESSION_TOKEN")), nil
	}
	if env.get("AWS_WEB_IDENTITY_TOKEN_FILE")+env.get("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")+env.get("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "" ||
		env.get("AWS_EC2_METADATA_DISABLED") == "false" {
		return credentials.NewIAM(""), nil
	}
	var cause error
	if env.get("HOME")+env.get("AWS_CONFIG_FILE")+env.get("AWS_SHARED_CREDENTIALS_FILE") != "" {
		// Given no file, the library merges AWS's two, as AWS's own tools do.
		profile := credentials.NewFileAWSCredentials("", env.get("AWS_PROFILE"))
		keys, err := profile.GetWithContext(nil)
		if cause = err; keys.AccessKeyID != "" {
			return profile, nil
		}
	}
	return nil, errors.Join(errors.New("there are no credentials for S3; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_EC2_METADATA_DISABLED=false for the machine's role"), cause)
}

// impatient is a connection on which a call fails once neither direction has moved for stall.
type impatient struct {
	net.Conn
	stall time.Duration
}

func (c impatient) Read(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.stall)) // It fails only if the read does too.
	return c.Conn.Read(data)
}

func (c impatient) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.stall)) // It fails only if the write does too.
	return c.Conn.Write(data)
}
