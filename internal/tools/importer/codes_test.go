package importer_test

import "testing"

func TestABadUnifiedCodeCanHaveASign(t *testing.T) {
	for _, bad := range []string{"-2138308608", "-2138308608 (BadSensorFailure)", "SensorFailure (-2138308608)"} {
		expect(t, "",
			reading{"time,sensor,value,quality\n2024-04-13 10:00,a,1,0\n2024-04-13 11:00,a,2," + bad + "\n", "a=1; a=bad", nil},
			reading{"time,a,quality\n2024-04-13 10:00,1,0\n2024-04-13 11:00,2," + bad + "\n", "a=1; a=bad", nil},
		)
	}
}

func TestBadClassicQualitiesAreDoubtedInAnySpelling(t *testing.T) {
	file := func(first, second string) string {
		return "time,sensor,value,quality\n2024-04-13 10:00,a,1," + first + "\n2024-04-13 11:00,a,2," + second + "\n"
	}
	const refusal = "!--quality-codes"
	expect(t, "",
		reading{"time,sensor,value,quality\n" + pastTheSample("%d,a,1,0\n") + "1710324000,a,2,216\n", refusal, nil},
		reading{file("24 (Comm Failure)", "24 (Comm Failure)"), "a=bad; a=bad", nil},
		reading{file("216 (Local Override)", "24 (Comm Failure)"), "a=1; a=bad", nil},
		reading{file("216 (Good)", "0"), refusal, nil},
		reading{file("0xD8", "0"), refusal, nil},
		reading{file("262360", "262168"), refusal, nil},
		reading{file("262168", "262168"), refusal, nil},
		reading{file("216", "3"), refusal, nil},
		reading{file("0", "0x00960000"), "a=1; a=2", nil},
		reading{file("0 (OK)", "4 (Good)"), "a=1; a=2", nil},
		reading{file("216", "216"), "a=1; a=2", nil},
	)
}

func TestABadQualityIsBadInAnySpelling(t *testing.T) {
	for _, pair := range [][2]string{
		{"0.0", "2156658688.0"}, {"0", "2.156658688e+09"}, {"0", `"2,156,658,688"`}, {"0.0 (OK)", "2156658688.0 (Lost)"}, {"0", "Lost: 2156658688"}, {"StatusGood (0x0)", "StatusBad (0x0)"},
		{"(192) Good", "(0) Bad"}, {"(192) Good", "(24) Comm failure"}, {"Fair (not bad)", "Comm failure (Bad)"}, {"0 - OK", "0 - Comm failure (Bad)"},
	} {
		expect(t, "",
			reading{"time,sensor,value,quality\n2024-04-13 10:00,a,1," + pair[0] + "\n2024-04-13 11:00,a,2," + pair[1] + "\n", "a=1; a=bad", nil},
			reading{"time,a,quality\n2024-04-13 10:00,1," + pair[0] + "\n2024-04-13 11:00,2," + pair[1] + "\n", "a=1; a=bad", nil},
		)
	}
}
