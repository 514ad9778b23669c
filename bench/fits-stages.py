import sys,collections,re
t=collections.OrderedDict();end=None;gap=0;first=None
for l in open(sys.argv[1]):
    b,d,*o=l.split();b=float(b);d=float(d)
    first=first or b
    if end: gap+=b-end
    end=b+d
    sw=sum(int(x.split('*')[1]) for x in o if 'Sweep*' in x)
    n=[re.sub(r'\*\d+','',x) for x in o]
    n=[x for x in n if x.lstrip('c') not in('Drop','Copy','Keep','Settle','Combine','Map','Pair','SetBlur','Recall','Pull','Move','Pose','Expand','Write')] or n
    k=','.join(x[:7] for x in n[:5]);e=t.setdefault(k,[0,0,0]);e[0]+=d;e[1]+=1;e[2]+=sw
print(f'all {end-first:.1f} gaps {gap:.2f}')
for k,(d,n,sw) in t.items():
    if d>(end-first)*.003: print(f'{d:.2f} x{n} {k}'+(f' sw{sw}' if sw else ''))
