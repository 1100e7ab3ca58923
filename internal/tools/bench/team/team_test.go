package team

import (
	"net"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestOnlyThoseWithTheTokenJoinAndAllHearAll(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	talk := func(team *Team, err error) error {
		if err != nil {
			return err
		}
		defer team.Close()
		for round := range 3 {
			heard, err := Gather(team, 10*round+team.Index)
			if err != nil {
				return err
			}
			if want := []int{10 * round, 10*round + 1, 10*round + 2}; !slices.Equal(heard, want) {
				t.Errorf("member %d heard %v; want %v", team.Index, heard, want)
			}
		}
		return nil
	}
	var members errgroup.Group
	members.Go(func() error { return talk(Host(t.Context(), listener, 3, "token")) })
	if _, err := Join(t.Context(), listener.Addr().String(), "another"); err == nil {
		t.Error("joined with the wrong token")
	}
	for range 2 {
		members.Go(func() error { return talk(Join(t.Context(), listener.Addr().String(), "token")) })
	}
	if err := members.Wait(); err != nil {
		t.Error(err)
	}
}
