# Read a table only where it has one meaning

## The problem
Electrodes and optical maps come from spreadsheets. A refusal costs the user a minute. A misread gives a wrong fit that looks right.

## Decisions
| case | what we do | why |
|---|---|---|
| `4,234` | a decimal comma, unless the table also has decimal points; then refuse | The optical map has three decimals in every cell, so "three digits means thousands" would misread all of it |
| a row of empty cells | keep both readings, and let the grid's shape pick | It is padding or dead pixels. With no shape to pick by, we refuse |
| a text cell in the first row | a title only if at least half of the filled cells are text | Otherwise a typo in a map's first row would drop that row |
| a unit in a heading | convert | The user has said it. Numbers that only look like another unit get a note |

## Headings of fibres and traces
Both skipped their header, so `fz,fx,fy` was read as x, y, z. A letter or a number among three headings can only be an axis, so fibres go
by them. `ch2,ch1` over traces has two meanings: places in the list of receivers, or channels that the list already follows. Sorting would
silently break the second, so we refuse, unless the receivers have names that settle it. `ch7,ch3` are not places in a list of two, and stay
as they are. A header of bare numbers out of order still reads as a row of values.

## What we got wrong
The first version skipped a header that it did not understand as if it were a title, and took the columns by position. A table headed
`when,a,b,c` was read as x, y, z and time. pandas' default header `0,1,2,3` became an electrode. Neither showed in 78 generated
respellings of a map and an electrode list; we found them by reading the fallback, and both are now refused.

Of those 78, 50 gave the expected result, 21 were refused with their cause, and 7 changed the data on purpose and changed the result.

A table that is cut off inside its last number still reads as a shorter number. Many sound files end without a newline, so we do not
refuse that.
