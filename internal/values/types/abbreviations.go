package types

// fixedAbbreviations holds the minutes east of UTC that PostgreSQL takes each to mean by default.
//
//nolint:misspell // these are not words
var fixedAbbreviations = map[string]int64{
	"hst": -600, "taht": -600, "mart": -570, "akst": -540, "gamt": -540, "akdt": -480, "pst": -480, "mst": -420, "pdt": -420,
	"cst": -360, "galt": -360, "mdt": -360, "act": -300, "cdt": -300, "cot": -300, "est": -300, "pet": -300, "amt": -240,
	"ast": -240, "bot": -240, "edt": -240, "nft": -210, "nst": -210, "adt": -180, "bra": -180, "brt": -180, "clst": -180,
	"gft": -180, "pmst": -180, "pyst": -180, "uyt": -180, "wgt": -180, "ndt": -150, "brst": -120, "fnt": -120, "pmdt": -120,
	"uyst": -120, "wgst": -120, "azot": -60, "egt": -60, "fnst": -60, "azost": 0, "egst": 0, "gmt": 0, "uct": 0, "ut": 0,
	"utc": 0, "wet": 0, "z": 0, "zulu": 0, "bst": 60, "cet": 60, "met": 60, "mez": 60, "wat": 60, "wetdst": 60, "bdst": 120,
	"cest": 120, "cetdst": 120, "eet": 120, "ist": 120, "mest": 120, "mesz": 120, "metdst": 120, "sast": 120, "eat": 180,
	"eest": 180, "eetdst": 180, "fet": 180, "idt": 180, "irt": 210, "msd": 240, "mut": 240, "ret": 240, "sct": 240, "aft": 270,
	"must": 300, "mvt": 300, "pkt": 300, "tft": 300, "tjt": 300, "uzt": 300, "npt": 345, "almt": 360, "bdt": 360, "btt": 360,
	"kgst": 360, "pkst": 360, "uzst": 360, "xjt": 360, "yekst": 360, "mmt": 390, "almst": 420, "cxt": 420, "ict": 420,
	"wast": 420, "awst": 480, "bnt": 480, "bort": 480, "cct": 480, "hkt": 480, "myt": 480, "pht": 480, "wadt": 480, "acwst": 525,
	"awsst": 540, "jayt": 540, "jst": 540, "kst": 540, "pwt": 540, "ulast": 540, "wdt": 540, "acst": 570, "cast": 570,
	"aest": 600, "chut": 600, "ddut": 600, "kdt": 600, "ligt": 600, "mpt": 600, "pgt": 600, "trut": 600, "yapt": 600, "acdt": 630,
	"acsst": 630, "cadt": 630, "lhst": 630, "sadt": 630, "aedt": 660, "aesst": 660, "pont": 660, "vut": 660, "fjt": 720,
	"gilt": 720, "mht": 720, "nzst": 720, "nzt": 720, "tvt": 720, "wakt": 720, "wft": 720, "chast": 765, "fjst": 780, "nzdt": 780,
	"tot": 780, "chadt": 825,
}

// changingAbbreviations have meant several offsets, so each stands for the zone that uses it.
var changingAbbreviations = map[string]string{
	"amst": "Asia/Yerevan", "anast": "Asia/Anadyr", "anat": "Asia/Anadyr", "arst": "America/Argentina/Buenos_Aires",
	"art": "America/Argentina/Buenos_Aires", "azst": "Asia/Baku", "azt": "Asia/Baku", "ckt": "Pacific/Rarotonga",
	"clt": "America/Santiago", "davt": "Antarctica/Davis", "easst": "Pacific/Easter", "east": "Pacific/Easter",
	"fkst": "Atlantic/Stanley", "fkt": "Atlantic/Stanley", "gest": "Asia/Tbilisi", "get": "Asia/Tbilisi", "gyt": "America/Guyana",
	"iot": "Indian/Chagos", "irkst": "Asia/Irkutsk", "irkt": "Asia/Irkutsk", "kgt": "Asia/Bishkek", "kost": "Pacific/Kosrae",
	"krast": "Asia/Krasnoyarsk", "krat": "Asia/Krasnoyarsk", "lhdt": "Australia/Lord_Howe", "lint": "Pacific/Kiritimati",
	"lkt": "Asia/Colombo", "magst": "Asia/Magadan", "magt": "Asia/Magadan", "mawt": "Antarctica/Mawson", "msk": "Europe/Moscow",
	"novst": "Asia/Novosibirsk", "novt": "Asia/Novosibirsk", "nut": "Pacific/Niue", "omsst": "Asia/Omsk", "omst": "Asia/Omsk",
	"petst": "Asia/Kamchatka", "pett": "Asia/Kamchatka", "pyt": "America/Asuncion", "sgt": "Asia/Singapore",
	"tkt": "Pacific/Fakaofo", "tmt": "Asia/Ashgabat", "ulat": "Asia/Ulaanbaatar", "vet": "America/Caracas",
	"vlast": "Asia/Vladivostok", "vlat": "Asia/Vladivostok", "volt": "Europe/Volgograd", "yakst": "Asia/Yakutsk",
	"yakt": "Asia/Yakutsk", "yekt": "Asia/Yekaterinburg",
}
