# Every job through every interface, on `554a5edd`

[`cargo xtask bench-clients`](../timing-every-interface.md) gave these figures.
This is `554a5edd`, on six cores. Java's lone reads are now the worst of the clients'. We suspect a cold compiler, but have not looked.
An earlier run was up to four times slower in places. Two faults of the benchmark were mended in between: Python's collector went through all the rows, and the Python driver took in one request at a time.

```
Rates are of rows or checkouts, and times are the CPU time for one.
way        job       size  a second client µs cluster µs
rust       imports      1   252,997       3.0        7.5
rust       reads        1    25,285      39.9       51.7
rust       scans        1   116,866       6.0        1.0
rust       exports      1   220,018       2.5        1.0
rust       imports     10   264,399       3.3        9.3
rust       reads       10    99,362      10.2       14.1
rust       scans       10   132,071       4.3        2.5
rust       exports     10   214,045       2.1        1.9
rust       checkouts    1    43,650      11.2       71.0
rust       checkouts   10    81,566       8.6       44.1
python     imports      1    42,584      22.5       12.5
python     reads        1     4,859     176.3       73.8
python     scans        1    44,707      21.0        4.0
python     exports      1    53,256      15.0        5.0
python     imports     10    53,578      18.5       15.3
python     reads       10    19,050      46.9       21.9
python     scans       10    44,878      18.5        5.0
python     exports     10    37,793      21.7        6.5
python     checkouts    1    14,098      51.3       70.3
python     checkouts   10    15,172      64.1       59.0
go         imports      1    69,476      19.5        9.5
go         reads        1    20,337      84.5       94.3
go         scans        1   168,222       5.0        1.0
go         exports      1   211,267       4.5        2.0
go         imports     10   128,243      19.9       10.6
go         reads       10    80,500      24.2       17.7
go         scans       10   117,762       8.6        2.7
go         exports     10   154,511       4.5        2.9
go         checkouts    1    32,345      35.6       80.8
go         checkouts   10    59,742      26.7       46.8
typescript imports      1    47,152      24.0       11.0
typescript reads        1    13,507      72.4       89.4
typescript scans        1    47,112      24.0        4.0
typescript exports      1    53,193      23.5        5.0
typescript imports     10    61,018      17.4       11.5
typescript reads       10    38,531      27.1       20.6
typescript scans       10    44,166      23.7        4.7
typescript exports     10    44,658      25.5        4.6
typescript checkouts    1    29,108      31.5       83.0
typescript checkouts   10    35,743      39.2       50.9
java       imports      1   122,340      17.0       10.0
java       reads        1     1,511    2049.4      448.9
java       scans        1   138,271      17.0        3.0
java       exports      1   151,091      15.0        2.5
java       imports     10   181,301      11.8       10.8
java       reads       10    25,058     120.6       40.1
java       scans       10   177,730       5.0        1.9
java       exports     10   157,223       4.5        2.8
java       checkouts    1    44,370      21.4       69.5
java       checkouts   10    81,925      12.0       41.7
http       imports      1    45,260      11.5       15.0
http       reads        1     1,838     594.6      432.4
http       scans        1   142,539       4.0        4.0
http       exports      1   101,920       6.5        2.5
http       imports     10    90,777      11.1       13.4
http       reads       10    17,888      61.7       48.9
http       scans       10   107,810       6.5        2.8
http       exports     10   104,023       5.6        3.6
http       checkouts    1     2,694     409.9      965.1
http       checkouts   10     2,736     406.5      938.8
grpc       imports      1    64,598      15.5       13.0
grpc       reads        1     1,594     808.0      484.8
grpc       scans        1    75,224      10.0        4.0
grpc       exports      1    66,909      11.5        5.0
grpc       imports     10    64,783      16.1       14.0
grpc       reads       10    13,672      94.8       58.4
grpc       scans       10    85,805       8.4        3.4
grpc       exports     10    88,064       7.9        3.3
grpc       checkouts    1     2,734     465.4      899.8
grpc       checkouts   10     2,340     548.1     1047.6
command    imports      1    69,045      22.5       12.0
command    reads        1       578    5655.2     1413.8
command    scans        1    69,284      11.0        3.0
command    exports      1   125,924       7.0        2.5
command    imports     10    69,417      22.3       12.1
command    reads       10     4,919     629.3      166.3
command    scans       10    67,278      12.7        5.0
command    exports     10    94,795       9.6        2.6
command    checkouts    1       401    7783.2     3252.1
command    checkouts   10       526    6246.5     2259.6
manners  offered/s  p50 ms  p99 ms cluster µs
window       1,886     1.5     3.7     1097.6
window      19,838     3.8    14.8      146.7
batch        1,886     1.4     3.3     1100.2
batch       19,838     4.5    19.2      154.0
http         1,886     2.5     6.9     1155.9
http        19,838    14.6    60.9      186.8
```
