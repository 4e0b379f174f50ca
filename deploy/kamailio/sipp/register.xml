<?xml version="1.0"?>
<scenario name="register by IMS-AKA">
<send retrans="500"><![CDATA[
REGISTER sip:[realm] SIP/2.0
Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
From: <sip:[imsi]@[realm]>;tag=r[pid]
To: <sip:[imsi]@[realm]>
Call-ID: [call_id]
CSeq: 1 REGISTER
Max-Forwards: 70
Contact: <sip:[imsi]@[local_ip]:[local_port]>;expires=3600
Supported: path
Authorization: Digest username="[imsi]@[realm]",realm="[realm]",uri="sip:[realm]",nonce="",response=""
Content-Length: 0

]]></send>
<recv response="100" optional="true"/>
<recv response="401" auth="true"><action>
<ereg regexp="nonce=.[^,]*" search_in="hdr" header="WWW-Authenticate:" assign_to="nonce"/>
<log message="challenged with [$nonce]"/>
</action></recv>
<send retrans="500"><![CDATA[
REGISTER sip:[realm] SIP/2.0
Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
From: <sip:[imsi]@[realm]>;tag=r[pid]
To: <sip:[imsi]@[realm]>
Call-ID: [call_id]
CSeq: 2 REGISTER
Max-Forwards: 70
Contact: <sip:[imsi]@[local_ip]:[local_port]>;expires=3600
Supported: path
[authentication username=@IMPI@ aka_K=@K@ aka_OP=@OP@ aka_AMF=\x00\x00]
Content-Length: 0

]]></send>
<recv response="100" optional="true"/>
<recv response="200"/>
</scenario>
