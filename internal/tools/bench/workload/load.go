package workload

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
)

//go:embed files/*.toml
var files embed.FS

// Names lists the built-in workloads.
func Names() []string {
	entries, _ := files.ReadDir("files") // The folder is embedded, so it exists.
	var names []string
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), ".toml"))
	}
	return names
}

// Source returns the text of a built-in workload, or else of the file name.
func Source(name string) ([]byte, error) {
	if slices.Contains(Names(), name) {
		return files.ReadFile("files/" + name + ".toml")
	}
	text, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("not a file, and not one of %s", strings.Join(Names(), ", "))
	}
	return text, err
}

// Load reads a built-in workload or a file, and then applies the overrides,
// each of which is a line of TOML such as `hot_spot.devices = 1`.
func Load(name string, overrides ...string) (*Workload, error) {
	w := &Workload{
		Name:       name,
		Fleet:      Fleet{Models: 1, PlantPrefix: "p", LinePrefix: "l", DevicePrefix: "d"},
		Writes:     Writes{Speed: 1, DevicesPerGateway: 250, Interval: time.Second, ReadingsPerRequest: 20_000},
		HotSpot:    HotSpot{Devices: 1, JumpEvery: time.Minute, WriteFactor: 1},
		Dashboards: Dashboards{Panels: 1, RoundEvery: 10 * time.Second, RoundSpread: time.Second},
	}
	if err := w.applySource(name); err != nil {
		return nil, fmt.Errorf("workload %s: %w", name, err)
	}
	for _, override := range overrides {
		if err := w.apply(override); err != nil {
			return nil, fmt.Errorf("workload setting %s: %w", override, err)
		}
	}
	if err := w.validate(); err != nil {
		return nil, fmt.Errorf("workload %s: %w", name, err)
	}
	return w, nil
}

func (w *Workload) applySource(name string) error {
	text, err := Source(name)
	if err != nil {
		return err
	}
	return w.apply(string(text))
}

// apply lays text over w. Keys replace keys, but a list replaces the whole list.
func (w *Workload) apply(text string) error {
	var own Workload
	meta, err := toml.Decode(text, &own)
	if err != nil {
		return err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return fmt.Errorf("unknown key %s", unknown[0])
	}
	if own.Extends != "" {
		if !slices.Contains(Names(), own.Extends) {
			return fmt.Errorf("extends must be one of %s", strings.Join(Names(), ", "))
		}
		if err := w.applySource(own.Extends); err != nil {
			return err
		}
	}
	if own.Sensors != nil {
		w.Sensors = nil
	}
	inherited := w.Queries
	w.Queries = nil
	_, err = toml.Decode(text, w)
	if own.Queries == nil || own.KeepQueries {
		w.Queries = append(inherited, w.Queries...)
	}
	return err
}

func (w *Workload) validate() error {
	// Names go into line protocol, COPY and SQL text without escapes.
	plain := regexp.MustCompile(`^[\pL\pN_./:-]+$`).MatchString
	isShare := func(share float64) bool { return share >= 0 && share <= 1 }
	f, writes, orders, hot, outage := w.Fleet, w.Writes, w.WorkOrders, w.HotSpot, w.Outage
	errs := []error{
		require(f.Plants > 0 && f.LinesPerPlant > 0 && f.DevicesPerLine > 0, "fleet: plants, lines_per_plant and devices_per_line must be positive"),
		require(f.Models > 0 && f.Models <= 256, "fleet: models must be from 1 to 256"),
		require(plain(f.PlantPrefix) && plain(f.LinePrefix) && plain(f.DevicePrefix), "fleet: a prefix may hold only letters, digits and _./:-"),
		require(len(w.Sensors) > 0, "there is no [[sensor]]"),
		require(len(w.Queries) > 0, "there is no [[query]]"),
		require(writes.Speed > 0 && writes.DevicesPerGateway > 0 && writes.ReadingsPerRequest > 0,
			"writes: speed, devices_per_gateway and readings_per_request must be positive"),
		require(isShare(writes.ScatteredShare) && isShare(writes.RoundShare) && isShare(writes.SkewedShare) && isShare(writes.ResendShare) &&
			isShare(writes.CopyShare) && isShare(writes.InsertShare) && isShare(writes.CopyShare+writes.InsertShare),
			"writes: a share must be from 0 to 1, and so must copy_share and insert_share together"),
		require(writes.Interval >= 10*time.Millisecond, "writes: interval must be at least 10ms"),
		require(writes.Jitter >= 0 && writes.Preload >= 0 && writes.ClockSkew >= 0, "writes: jitter, preload and clock_skew must not be negative"),
		require(isShare(writes.GzipShare) && isShare(orders.OpenShare) && isShare(orders.HotShare) && isShare(orders.EquipmentShare) && isShare(hot.Share) &&
			isShare(outage.Plants) && isShare(w.Dashboards.PreparedShare) && isShare(w.Dashboards.RoundShare), "a share must be from 0 to 1"),
		require(outage.Plants == 0 || outage.Length > 0 && outage.Every > outage.Length && (outage.CatchUp == 0 || outage.CatchUp > 1),
			"outage: every must exceed length, and catch_up must be 0 or exceed 1"),
		require(orders.PerDevice >= 0 && orders.ChangesPerSecond >= 0, "work_orders: per_device and changes_per_second must not be negative"),
		require(hot.Devices > 0 && hot.WriteFactor > 0, "hot_spot: devices and write_factor must be positive"),
		require(hot.JumpEvery >= time.Second, "hot_spot: jump_every must be at least 1s"),
		require(hot.JumpTakes >= 0 && hot.JumpTakes <= hot.JumpEvery, "hot_spot: jump_takes must be from 0 to jump_every"),
		require(w.Dashboards.QueriesPerSecond >= 0 && w.Dashboards.Panels > 0, "dashboards: queries_per_second must not be negative, and panels must be positive"),
		require(w.Dashboards.RoundSpread > 0 && w.Dashboards.RoundSpread < w.Dashboards.RoundEvery, "dashboards: round_spread must be positive and below round_every"),
	}
	for i, sensor := range w.Sensors {
		first := slices.IndexFunc(w.Sensors, func(s Sensor) bool { return s.Name == sensor.Name })
		errs = append(errs,
			require(plain(sensor.Name) && first == i, fmt.Sprintf("sensor %q: the name must be unique and hold only letters, digits and _./:-", sensor.Name)),
			require(sensor.Period >= time.Millisecond, fmt.Sprintf("sensor %q: period must be at least 1ms", sensor.Name)))
	}
	for i := range w.Queries {
		if err := w.Queries[i].validate(w.Sensors); err != nil {
			errs = append(errs, fmt.Errorf("query %q: %w", w.Queries[i].Name, err))
		}
	}
	return errors.Join(errs...)
}

func require(holds bool, complaint string) error {
	if holds {
		return nil
	}
	return errors.New(complaint)
}
