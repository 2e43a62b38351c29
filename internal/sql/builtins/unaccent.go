package builtins

import (
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"github.com/baltra/baltradb/internal/sql/types"
)

// decomposedRanges are the inclusive bounds within which unaccent replaces a character by its compatibility
// decomposition without accents, if that is ASCII or Greek.
var decomposedRanges = []rune{
	0xc0, 0x233, 0x300, 0x362, 0x386, 0x3ce, 0x1e00, 0x1e99, 0x1ea0, 0x1f70, 0x1f72, 0x1f72, 0x1f74, 0x1f74,
	0x1f76, 0x1f76, 0x1f78, 0x1f78, 0x1f7a, 0x1f7a, 0x1f7c, 0x1f7c, 0x1f80, 0x1fba, 0x1fbc, 0x1fbc,
	0x1fc2, 0x1fc8, 0x1fca, 0x1fca, 0x1fcc, 0x1fcc, 0x1fd0, 0x1fd2, 0x1fd6, 0x1fda, 0x1fe0, 0x1fe2,
	0x1fe4, 0x1fea, 0x1fec, 0x1fec, 0x1ff2, 0x1ff8, 0x1ffa, 0x1ffa, 0x1ffc, 0x1ffc, 0x2024, 0x2026,
	0x203c, 0x203c, 0x2047, 0x2049, 0x2100, 0x211d, 0x2121, 0x2121, 0x2124, 0x2124, 0x2128, 0x2128,
	0x212c, 0x213b, 0x2145, 0x217f, 0x2474, 0x24b5, 0x2a74, 0x2a76, 0x3371, 0x3377, 0x337a, 0x3381,
	0x3383, 0x338b, 0x338e, 0x3394, 0x3399, 0x339a, 0x339c, 0x339e, 0x33a9, 0x33b1, 0x33b3, 0x33b5,
	0x33b7, 0x33bb, 0x33bd, 0x33bf, 0x33c2, 0x33dd, 0xfb00, 0xfb06, 0xfe10, 0xfe30, 0xfe35, 0xfe48,
	0xfe50, 0xff5e, 0x1f100, 0x1f129,
}

// transliterations lists, for each replacement, the characters for which no decomposition gives it.
var transliterations = map[string]string{
	"": "\u20dd\u20de\u20df\u20e0\u20e2\u20e3\u20e4", " 0/3": "↉", " 1/": "⅟", " 1/10": "⅒", " 1/2": "½",
	" 1/3": "⅓", " 1/4": "¼", " 1/5": "⅕", " 1/6": "⅙", " 1/7": "⅐", " 1/8": "⅛", " 1/9": "⅑", " 2/3": "⅔",
	" 2/5": "⅖", " 3/4": "¾", " 3/5": "⅗", " 3/8": "⅜", " 4/5": "⅘", " 5/6": "⅚", " 5/8": "⅝", " 7/8": "⅞",
	"!": "¡", "\"": "ʺ“”‟″〝〞", "'": "ʹʻʼʽˈ‘’‛′", "'n": "ŉ", "((": "⦅｟", "(C)": "©", "(P)": "℗", "(R)": "®",
	"))": "⦆｠", "*": "×⁎", "+": "˖", "+/-": "±", ",": "‚、︑﹑､", ",,": "„", "-": "\u00ad˗‐‑‒–—―−︱︲﹘", "->": "￫",
	".": "。︒｡", "/": "÷⁄∕", "0": "〇", ":": "ː", "<": "˂‹〈︿", "<-": "￩", "<<": "«≪《︽", ">": "˃›〉﹀", ">>": "»≫》︾",
	"?": "¿", "A": "Ⱥᴀ", "A/m": "㏟", "AA": "Ꜳ", "AE": "Æᴁ", "AO": "Ꜵ", "AU": "Ꜷ", "AV": "ꜸꜺ", "AY": "Ꜽ",
	"B": "ƁƂɃʙᴃ", "C": "ƇȻᴄꞒ", "C/kg": "㏆", "CE": "₠", "Cr": "₢", "D": "ÐĐƉƊƋᴅᴆꝹ", "E": "ƐɆᴇ", "F": "ƑꜰꝻ",
	"Fr.": "₣", "G": "ƓǤɢʛꞠ", "H": "ĦʜⱧꞪ", "I": "ƖƗɪᵻ", "J": "Ɉᴊ", "K": "ƘᴋⱩꝀꝂꝄꞢ", "L": "ĿŁȽʟᴌⱠⱢꝆꝈ", "L.": "₤",
	"LL": "Ỻ", "M": "ᴍⱮ", "N": "ŊƝɴꞐꞤ", "O": "ØᴏꝊꝌ", "OE": "Œɶ", "OI": "Ƣ", "OO": "Ꝏ", "P": "Ƥᴘ℘ⱣꝐꝒꝔ", "Pts": "₧",
	"Q": "ꝖꝘ", "R": "ɌʀⱤꝶꞦ", "Rs": "₹", "Rx": "℞", "S": "ⱾꜱꞨ", "SS": "ẞ", "T": "ŦƬƮȾᴛꞆ", "TH": "ÞꝤꝦ", "TL": "₺",
	"U": "Ʉᴜᵾ", "V": "ƲᴠỼꝞ", "V/m": "㏞", "VY": "Ꝡ", "W": "ᴡⱲ", "Y": "ƳɎʏỾ", "Z": "ƵȤᴢⱫⱿ", "[": "⁅〔〘〚︹﹝",
	"\\": "∖", "]": "⁆〕〙〛︺﹞", "^": "˄ˆ", "`": "ˋ", "a": "ᶏẚⱥ", "aa": "ꜳ", "ae": "æ", "ao": "ꜵ", "au": "ꜷ",
	"av": "ꜹꜻ", "ay": "ꜽ", "b": "ƀƃɓᵬᶀ", "c": "ƈȼɕꞓ", "d": "ðđƌȡɖɗᵭᶁᶑꝱꝺ", "db": "ȸ", "dz": "ʣʥ", "e": "ɇɛᶒᶓⱸ",
	"f": "ƒᵮᶂꝼ", "g": "ǥɠɡᶃꞡ", "h": "ħɦɧⱨ", "hv": "ƕ", "i": "ıɨᶖ", "j": "ȷɉɟʝ", "k": "ƙᶄⱪꝁꝃꝅꞣ",
	"l": "ŀłƚȴɫɬɭᶅⱡꝇꝉꝲ", "ll": "ỻ", "ls": "ʪ", "lz": "ʫ", "m": "ɱᵯᶆꝳ", "m/s": "㎧", "n": "ŋƞȵɲɳᵰᶇꝴꞑꞥ", "o": "øⱺꝋꝍ",
	"oe": "œ", "oi": "ƣ", "oo": "ꝏ", "p": "ƥᵱᵽᶈꝑꝓꝕ", "pH": "㏗", "q": "ĸʠꝗꝙ", "qp": "ȹ", "r": "ɍɼɽɾᵲᵳᶉꝵꞧ",
	"rad/s": "㎮", "s": "ȿʂᵴᶊẜẝꞩ", "ss": "ß", "t": "ŧƫƭȶʈᵵⱦꝷꞇ", "th": "þᵺꝥꝧ", "ts": "ʦ", "u": "ʉᶙ", "ue": "ᵫ",
	"v": "ʋᶌỽⱱⱴꝟ", "vy": "ꝡ", "w": "ⱳ", "x": "ᶍℌ", "y": "ƴɏỿ", "z": "ƶȥɀʐʑᵶᶎⱬ", "|": "∣", "||": "‖∥", "~": "˜",
	"°C": "℃", "°F": "℉", "Е": "Ё", "е": "ё",
}

var getUnaccentedForms = sync.OnceValue(func() map[rune]string {
	forms := map[rune]string{}
	for bounds := range slices.Chunk(decomposedRanges, 2) {
		for character := bounds[0]; character <= bounds[1]; character++ {
			base := slices.DeleteFunc([]rune(norm.NFKD.String(string(character))), func(c rune) bool { return c >= 0x300 && c <= 0x36f })
			if !slices.ContainsFunc(base, func(c rune) bool { return c > '~' && (c < 'Α' || c > 'ω') }) {
				forms[character] = string(base)
			}
		}
	}
	for replacement, characters := range transliterations {
		for _, character := range characters {
			forms[character] = replacement
		}
	}
	return forms
})

func registerUnaccentExtension(r *registry) {
	r.add("unaccent(text) text stable", adaptUnary(removeAccents))
	r.add("unaccent(regdictionary, text) text stable", adaptBinary(func(ctx *Context, _ datum, text string) (datum, error) { return removeAccents(ctx, text) }))
}

func removeAccents(ctx *Context, text string) (datum, error) {
	var output strings.Builder
	forms := getUnaccentedForms()
	for _, character := range text {
		if form, exists := forms[character]; exists {
			output.WriteString(form)
		} else {
			output.WriteRune(character)
		}
	}
	return types.NewText(output.String()), ctx.checkAllocation(output.Len())
}
