# Ids in files that pay

## The problem

An order is named by its id, and the ledger has only a hash of that. A spreadsheet that opens and saves a file turns `000123` into `123`, which is another order, so a file that is
run again pays twice. Release 0.3.0 kept notes of the ids that it had paid, searched the ledger, and guessed at other spellings. Independent tests then paid twice with `1,234`,
`1799538055.123456`, `007.50`, `-007`, `1234e001` and full-width digits, and on any private network. The same guesses refused sound ids of 16 digits.
[Each earlier guess](bugs/bug-batch-id-loses-its-zeros.md) had ended the same way, since what a spreadsheet does cannot be inverted.

## The options

| Option | Verdict |
|---|---|
| More guesses | There is no last one |
| Hash a normal form of each id | It renames orders in flight, and `2027010906450001` and `2027010906450002` become one |
| Demand a fixed prefix, such as `id-` | It is the simplest rule. But every caller has to rename every order, and a renamed order is paid again |
| Demand a first letter | `MAR-1` becomes `Mar-01`, `R001` a price in rand, and `true` becomes `TRUE`. Most UUIDs would be refused |
| Demand a word of four letters | `INV-1` and `tap-1` would be refused, and `sept-2` taken |
| **Take only text that is no value to a spreadsheet, and any other id in brackets** | Chosen |

A second payment needs a spreadsheet to write an accepted id in place of another id. So the accepted form leaves out everything that it writes for a value:

| It writes | Left out by |
|---|---|
| Numbers, and dates in digits | There must be a letter, unless it is a UUID |
| Times, percentages, signs, errors such as `Err:502`, and labels such as `Anna Result` | No space, and no punctuation but `-_./` after the first character |
| True, false and total, in any language | There must be a digit, unless it is a single letter |
| Another encoding's characters, or `?` | ASCII alone |
| Exponents, months and currencies | An id with one word is refused if that is in `crates/csv/src/value_words.txt` |

Only the last needs a list, since nothing but its meaning tells `Mar-01` from `tap-01`. The list has the ASCII months and currencies of these locales, from the Unicode CLDR and
from LibreOffice's locale data:

af_ZA, az_AZ, bs_BA, ca_ES, cs_CZ, cy_GB, da_DK, de_DE, de_AT, de_CH, en_US, en_GB, en_AU, en_CA, en_IN, en_KE, en_MY, en_NG, en_NZ, en_PH, en_PK, en_SG, en_ZA,
es_ES, es_MX, es_AR, es_BO, es_CL, es_CO, es_GT, es_HN, es_NI, es_PE, es_PY, es_VE, et_EE, eu_ES, fi_FI, fil_PH, fr_FR, fr_BE, fr_CA, fr_CH, ga_IE, gl_ES,
hr_HR, hu_HU, id_ID, is_IS, it_IT, lt_LT, lv_LV, ms_MY, mt_MT, nb_NO, nl_NL, nn_NO, pl_PL, pt_BR, pt_PT, ro_RO, sk_SK, sl_SI, sq_AL, sr_Latn_RS, sv_SE, sw_KE,
tr_TR, uz_Latn_UZ, vi_VN, ja_JP, zh_CN, ko_KR, ru_RU, uk_UA, he_IL, th_TH, bg_BG.

**Brackets** are what makes a refusal safe to obey. "Put a letter before it" would rename an order that may be paid, and after ten minutes the new name would be reported as expired
and free to place anew. `[000123]` is the same order. It needs `--ids bracketed`, because 0.3.0 took brackets as part of an id.

**Plain integers** are taken on the caller's word, up to 11 digits. Excel saves a longer number as `1.23457E+11`, and a change of format then makes `123457000000` of it.

**Times and amounts.** The same happens to every `placed_at`, and another time is another order. A time that ends in seven zeros is taken only in brackets. That refuses a file of
whole seconds once in 2.8 hours. To spare those, the first rule looked only at the first row, since a spreadsheet rounds a whole column. An independent test then put a new row on top,
and the paid orders below it were called expired. An amount of up to three digits and then zeros is taken as meant. A time is not.
Account numbers have at most 10 digits, and are never rounded.

## The trial

LibreOffice Calc 7.4 opened and saved 16,261 ids: each listed word in ten shapes, 8,000 random joins of words, numbers and punctuation, UUIDs, hexadecimal, integers and bracketed
values. It ran under 20 languages of import, with and without its detection of special numbers, and under 8 system locales. It changed 1,248 of the ids, in 2,408 ways.

- No changed id came out in a form that is accepted by default or in brackets, and no plain integer or bracketed value was changed.
- The first rule took `1pm`, which became a time. `am` and `pm` are now listed.
- It still takes a weekday with a date, such as `Mo1.1.9`, which some locales change. What they save is refused. Listing weekdays would refuse `PO-1234`, for Czech Monday.

`crates/csv/src/id/saved_by_libreoffice.tsv` has a sample of those rows. Excel and Google Sheets were not run, and what is said of Excel here is from knowledge of it.

## What remains

No form can show an id that a person or a formula has changed: another case, a trimmed space, or the result of `="fare-1"`. The default form refuses the padded id and the formula
themselves, so the first spelling must have been paid by `--order` or a library. An amount that a cell's format has cut to whole units, and a file that is cut between rows, show only in `--total`.

## Totals in `fares.py`

It guessed at totals by their labels and sums, in 110 lines, and still charged a rider's subtotal. A subtotal of one fare has the very numbers of a repeated fare. So now the caller
declares the form of a tap's id, and a file with any other row is refused whole. Charging the sound rows was simpler to live with, but one stray quote puts the rows around it in doubt.
It takes no plain integers, since a row of sums has one for its id.
Its own reader is gone: it calls the commands' through `read_csv`. The example went from 574 lines to about 170. A first version paid all fares at once and stored each one's shared certificate,
which took 1.4 GB of memory for 20,000 taps. It now pays 1,000 at a time, and cuts each certificate down.
