package types

import (
	"archive/zip"
	_ "embed"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// zoneArchive is the IANA time zone database, which is in the public domain, as Go distributes it.
// The machine's own files are never read: replicas with different rules would put one reading
// into different buckets.
//
//go:generate cp $GOROOT/lib/time/zoneinfo.zip .
//go:embed zoneinfo.zip
var zoneArchive string

// namedZones maps each name of the database, in lower case, to a function that loads its zone once.
var namedZones = sync.OnceValue(func() map[string]func() *Zone {
	archive, err := zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive)))
	mustReadZones(err)
	zones := map[string]func() *Zone{}
	for _, file := range archive.File {
		zones[strings.ToLower(file.Name)] = sync.OnceValue(func() *Zone {
			data, err := fs.ReadFile(archive, file.Name)
			mustReadZones(err)
			location, err := time.LoadLocationFromTZData(file.Name, data)
			mustReadZones(err)
			return newZone(location)
		})
	}
	return zones
})

func mustReadZones(err error) {
	if err != nil {
		panic("BUG: the built-in time zone database is damaged: " + err.Error())
	}
}
